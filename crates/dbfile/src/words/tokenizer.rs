//! Cuts SQL where SQLite cuts it. No other code knows what a space, a comment or a quote is.

/// A token, a comment, or a run of spaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Piece<'a> {
    /// With its quotes, if it has any.
    pub text: &'a str,
    /// What it is.
    pub class: Class,
}

impl Piece<'_> {
    /// What would close it, if the SQL ends inside its quotes or inside the comment.
    pub fn missing(&self) -> Option<&'static str> {
        enclosed(self.text).and_then(|(closing, end)| end.is_none().then_some(closing))
    }
}

/// What a [`Piece`] is, by its first characters. SQLite may still refuse it, as it does `1st`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Spaces or a comment.
    Blank,
    /// A keyword, or a name with or without quotes.
    Word,
    /// A text, a blob or a number.
    Literal,
    /// Such as `?1` or `:name`.
    Parameter,
    /// An operator, or any other character.
    Sign,
}

/// All of the text, in order.
///
/// A NUL is a sign like any other. SQLite would stop there, so whoever runs SQL must refuse it.
pub fn pieces(mut rest: &str) -> impl Iterator<Item = Piece<'_>> {
    std::iter::from_fn(move || {
        let (class, end) = first_piece(rest, *rest.as_bytes().first()?);
        let text;
        (text, rest) = rest.split_at(end);
        Some(Piece { text, class })
    })
}

/// Its class and length. Most pieces are of these few kinds, and every sale's text is read.
#[inline]
fn first_piece(sql: &str, first: u8) -> (Class, usize) {
    let bytes = sql.as_bytes();
    match first {
        b' ' | b'\t' | b'\n' | b'\x0c' | b'\r' => (Class::Blank, skip(bytes, 1, is_space)),
        b'a'..=b'w' | b'A'..=b'W' => (Class::Word, skip(bytes, 1, is_letter)),
        b'(' | b')' | b',' => (Class::Sign, 1),
        _ => any_other_piece(sql),
    }
}

fn any_other_piece(sql: &str) -> (Class, usize) {
    let bytes = sql.as_bytes();
    let enclosed_end = || enclosed(sql).and_then(|(_, end)| end).unwrap_or(sql.len());
    match bytes {
        // A byte order mark. Any other space outside ASCII is a letter to SQLite.
        [0xef, 0xbb, 0xbf, ..] => (Class::Blank, 3),
        // A line's end starts a run of spaces.
        [b'-', b'-', ..] => (Class::Blank, skip(bytes, 2, |it| it != b'\n')),
        [b'/', b'*', _, ..] => (Class::Blank, enclosed_end()),
        [b'\'', ..] | [b'x' | b'X', b'\'', ..] => (Class::Literal, enclosed_end()),
        [b'"' | b'`' | b'[', ..] => (Class::Word, enclosed_end()),
        [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => (Class::Literal, number_end(bytes)),
        [b'?', ..] => (Class::Parameter, skip(bytes, 1, |it| it.is_ascii_digit())),
        [b':' | b'@' | b'$' | b'#', ..] => (Class::Parameter, parameter_end(bytes)),
        [first, ..] if is_letter(*first) => (Class::Word, skip(bytes, 1, is_letter)),
        [b'-', b'>', b'>', ..] => (Class::Sign, 3),
        [b'-' | b'<' | b'>', b'>', ..]
        | [b'<' | b'>' | b'=' | b'!', b'=', ..]
        | [b'<', b'<', ..]
        | [b'|', b'|', ..] => (Class::Sign, 2),
        _ => (Class::Sign, 1),
    }
}

/// If the text starts with a comment or a quote: what closes that, and where it ends if it does.
fn enclosed(sql: &str) -> Option<(&'static str, Option<usize>)> {
    let after = |start: usize, closing: char| sql[start..].find(closing).map(|at| start + at + 1);
    Some(match sql.as_bytes() {
        [b'-', b'-', ..] => ("\n", after(2, '\n')),
        [b'/', b'*', ..] => ("*/", sql[2..].find("*/").map(|at| at + 4)),
        [b'x' | b'X', b'\'', ..] => ("'", after(2, '\'')),
        [b'[', ..] => ("]", after(1, ']')),
        [b'\'', ..] => ("'", quoted_end(sql, '\'')),
        [b'"', ..] => ("\"", quoted_end(sql, '"')),
        [b'`', ..] => ("`", quoted_end(sql, '`')),
        _ => return None,
    })
}

/// Whether it can be part of a name without quotes.
#[inline]
fn is_letter(byte: u8) -> bool {
    static LETTERS: [bool; 256] = {
        let (mut all, mut byte) = ([true; 256], 0u8);
        while byte < 0x80 {
            all[byte as usize] = byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$');
            byte += 1;
        }
        all
    };
    LETTERS[usize::from(byte)]
}

/// A vertical tab goes on with a run of spaces, though it cannot start one.
#[inline]
fn is_space(byte: u8) -> bool {
    matches!(byte, b' ' | b'\t'..=b'\r')
}

/// The place of the first byte from `start` on that does not pass.
fn skip(bytes: &[u8], start: usize, passes: impl Fn(u8) -> bool) -> usize {
    start + bytes[start..].iter().take_while(|byte| passes(**byte)).count()
}

/// Two quotes in a row stand for one.
fn quoted_end(sql: &str, quote: char) -> Option<usize> {
    let mut end = 0;
    while sql[end..].starts_with(quote) {
        end += sql[end + 1..].find(quote)? + 2;
    }
    Some(end)
}

/// Letters that follow a number are part of its token.
fn number_end(bytes: &[u8]) -> usize {
    let digits = |start| skip(bytes, start, |it| it.is_ascii_digit() || it == b'_');
    let mut end = digits(0);
    if bytes.get(end) == Some(&b'.') {
        end = digits(end + 1);
    }
    if let [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] = bytes[end..] {
        end += 2;
    }
    skip(bytes, end, is_letter)
}

/// As in Tcl, a name may have `::` inside, and end in anything but spaces between parentheses.
fn parameter_end(bytes: &[u8]) -> usize {
    let (mut end, mut has_name) = (1, false);
    loop {
        match bytes[end..] {
            [b':', b':', ..] => end += 2,
            [b'(', ..] if has_name => {
                let end = skip(bytes, end, |it| it != b')' && !is_space(it));
                return end + usize::from(bytes.get(end) == Some(&b')'));
            }
            [letter, ..] if is_letter(letter) => (end, has_name) = (end + 1, true),
            _ => return end,
        }
    }
}
