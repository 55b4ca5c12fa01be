//! Statements and names that are not UTF-8. SQLite takes any bytes, and old programs write Latin-1.

/// A byte that is no UTF-8 stands as the character this much above it, in a plane for private use.
const STAND_INS: u32 = 0x10_FF00;

/// Text that SQLite reads as it does `bytes`.
pub fn with_stand_ins(bytes: &[u8]) -> String {
    spell(bytes, |byte| char::from_u32(STAND_INS + u32::from(byte)).expect("it is in the plane"))
}

/// The bytes that a part of such a text stands for.
pub fn without_stand_ins(text: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(text.len());
    for chunk in text.utf8_chunks() {
        for letter in chunk.valid().chars() {
            match u32::from(letter).checked_sub(STAND_INS) {
                Some(byte @ 0x80..) => bytes.push(byte as u8),
                _ => bytes.extend(letter.encode_utf8(&mut [0; 4]).bytes()),
            }
        }
        bytes.extend(chunk.invalid());
    }
    bytes
}

/// UTF-8 as far as it is that, and otherwise Latin-1.
pub fn as_latin_1(bytes: &[u8]) -> String {
    spell(bytes, char::from)
}

fn spell(bytes: &[u8], invalid: impl Fn(u8) -> char) -> String {
    let mut text = String::with_capacity(bytes.len());
    for chunk in bytes.utf8_chunks() {
        text.push_str(chunk.valid());
        text.extend(chunk.invalid().iter().copied().map(&invalid));
    }
    text
}
