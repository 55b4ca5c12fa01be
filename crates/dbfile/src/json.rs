//! Finds the texts and numbers of a document in JSON, JSON5 or SQLite's JSONB, as they are spelled.
//!
//! A parser would not do: builds differ in what they take for a document, and in how they read a number.

/// A value that is no object or array.
#[derive(Clone, Copy)]
pub enum Scalar<'a> {
    /// What stands between the quotes.
    Text(&'a [u8]),
    /// A text of JSONB in which a backslash stands for itself.
    Raw(&'a [u8]),
    /// A number, or a word such as `true`.
    Bare(&'a [u8]),
}

/// A scalar, and its place in its document.
pub struct Member<'a> {
    /// Its key, if it has one. Otherwise this may be the scalar before it.
    pub key: &'a [u8],
    pub scalar: Scalar<'a>,
    /// The arrays and objects around it.
    pub depth: usize,
}

impl<'a> Scalar<'a> {
    pub fn bytes(self) -> &'a [u8] {
        let (Self::Text(bytes) | Self::Raw(bytes) | Self::Bare(bytes)) = self;
        bytes
    }
}

/// Those of a text, keys included.
pub fn members(mut rest: &[u8]) -> impl Iterator<Item = Member<'_>> {
    // All else is a sign, one of JSON5's many spaces, or part of a key that no shared index names.
    let is_bare = |byte: &u8| byte.is_ascii_alphanumeric() || b"+-._$".contains(byte);
    let (mut last, mut depth): (&[u8], usize) = (&[], 0);
    std::iter::from_fn(move || {
        let mut key: &[u8] = &[];
        let scalar = loop {
            match rest {
                [] => return None,
                [quote @ (b'"' | b'\''), inside @ ..] => {
                    let mut end = 0;
                    while inside.get(end)? != quote {
                        end += 1 + usize::from(inside[end] == b'\\');
                    }
                    rest = &inside[end + 1..];
                    break Scalar::Text(&inside[..end]);
                }
                [b'/', b'*', comment @ ..] => {
                    rest = &comment[comment.windows(2).position(|it| it == b"*/")? + 2..];
                }
                [b'/', b'/', comment @ ..] => {
                    rest = (0..comment.len()).map(|at| &comment[at..]).find(|it| ends_line(it))?;
                }
                [first, ..] if is_bare(first) => {
                    let length = rest.iter().take_while(|byte| is_bare(byte)).count();
                    break Scalar::Bare(rest.split_off(..length)?);
                }
                [b':', after @ ..] => (key, rest) = (last, after),
                [b'[', after @ ..] => (key, depth, rest) = (&[], depth + 1, after),
                [b'{', after @ ..] => (depth, rest) = (depth + 1, after),
                [b']' | b'}', after @ ..] => (depth, rest) = (depth.saturating_sub(1), after),
                [_, after @ ..] => rest = after,
            }
        };
        last = scalar.bytes();
        Some(Member { key, scalar, depth })
    })
}

/// Whether the text starts with a line's end, which may be U+2028 or U+2029.
pub fn ends_line(text: &[u8]) -> bool {
    matches!(text, [b'\n' | b'\r', ..] | [0xE2, 0x80, 0xA8 | 0xA9, ..])
}

/// Takes an element's type and size off JSONB, by <https://sqlite.org/jsonb.html>.
fn header(rest: &mut &[u8]) -> Option<(u8, usize)> {
    let first = rest.split_off_first()?;
    let size = match first >> 4 {
        short @ ..12 => short.into(),
        long => {
            let bytes = rest.split_off(..1 << (long - 12))?;
            bytes.iter().fold(0, |size, byte| size << 8 | usize::from(*byte))
        }
    };
    Some((first & 0xF, size))
}

/// Whether a version that knows JSONB may take the blob for that.
pub fn may_be_binary(mut blob: &[u8]) -> bool {
    header(&mut blob).is_some_and(|(kind, size)| kind <= 12 && size == blob.len())
}

/// Those of JSONB, keys included.
pub fn binary_members(mut rest: &[u8]) -> impl Iterator<Item = Member<'_>> {
    let mut last: &[u8] = &[];
    // The bytes that follow each array or object that has begun.
    let mut open = Vec::new();
    std::iter::from_fn(move || {
        let scalar = loop {
            while open.pop_if(|after| *after >= rest.len()).is_some() {}
            match header(&mut rest)? {
                (..7, size) => break Scalar::Bare(rest.split_off(..size)?),
                (8 | 9, size) => break Scalar::Text(rest.split_off(..size)?),
                (7 | 10, size) => break Scalar::Raw(rest.split_off(..size)?),
                (_, size) => open.push(rest.len().saturating_sub(size)),
            }
        };
        let key = std::mem::replace(&mut last, scalar.bytes());
        Some(Member { key, scalar, depth: open.len() })
    })
}

/// What a [`Scalar::Text`] stands for.
pub fn unescaped(mut rest: &[u8]) -> Vec<u8> {
    let mut text = Vec::with_capacity(rest.len());
    while let Some(&byte) = rest.split_off_first() {
        match (byte == b'\\').then(|| rest.split_off_first()).flatten() {
            None => text.push(byte),
            Some(b'u') => {
                let hex = rest.split_off(..4).and_then(|hex| str::from_utf8(hex).ok());
                let sign = hex.and_then(|hex| char::from_u32(u32::from_str_radix(hex, 16).ok()?));
                let sign = sign.unwrap_or(char::REPLACEMENT_CHARACTER);
                text.extend(sign.encode_utf8(&mut [0; 4]).bytes());
            }
            Some(letter) => {
                let control = b"bfnrt".iter().position(|it| it == letter);
                text.push(control.map_or(*letter, |at| b"\x08\x0C\n\r\t"[at]));
            }
        }
    }
    text
}
