//! `libsql-hrana` reads a blob or an integer only from a JSON string without escapes. But PHP, .NET
//! and Gson escape `/`, `+` or `=` by default.

use std::borrow::Cow;

/// The same JSON, with every character of base64 and of integers written as itself.
pub fn undo_needless(json: &[u8]) -> Cow<'_, [u8]> {
    let (mut plain, mut copied, mut at) = (Vec::new(), 0, 0);
    while let Some(gap) = json.get(at..).and_then(|rest| rest.iter().position(|&b| b == b'\\')) {
        at += gap;
        let Some((letter, length)) = needless(&json[at..]) else {
            at += 2;
            continue;
        };
        plain.extend_from_slice(&json[copied..at]);
        plain.push(letter);
        at += length;
        copied = at;
    }
    if copied == 0 {
        return json.into();
    }
    plain.extend_from_slice(&json[copied..]);
    plain.into()
}

/// The character that the escape at the start stands for, and the escape's length.
fn needless(escape: &[u8]) -> Option<(u8, usize)> {
    let digit = |byte: &u8| char::from(*byte).to_digit(16);
    match escape {
        [_, b'/', ..] => Some((b'/', 2)),
        [_, b'u', b'0', b'0', high, low, ..] => {
            let letter = (digit(high)? * 16 + digit(low)?) as u8;
            (letter.is_ascii_alphanumeric() || b"+/=-".contains(&letter)).then_some((letter, 6))
        }
        _ => None,
    }
}
