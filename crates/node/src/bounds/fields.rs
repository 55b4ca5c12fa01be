//! The limit of every string and list in a request, checked before the request is decoded.
//!
//! Decoding multiplies: an empty entry takes 2 bytes on the wire and up to 250 in memory. So a
//! protobuf message is first walked against its schema, which allocates nothing.

use std::{collections::HashMap, sync::LazyLock};

use fencepost_consumers::CURSORS_MAX;
use fencepost_core::limits::{
    FOLLOWED_MAX, NAME_PART_BYTES_MAX, NOTE_BYTES_MAX, READ_PAGES_MAX, READ_RUNS_MAX, READS_MAX,
    REQUEST_BYTES_MAX,
};
use fencepost_core::{Error, Result};
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use prost_reflect::{DescriptorPool, FieldDescriptor, Kind, MessageDescriptor};

/// The longest string, and the longest list, unless [`LIMITS`] says otherwise. Names and ids have
/// tighter rules, which parsing them applies.
const TEXT_BYTES_MAX: usize = NAME_PART_BYTES_MAX;
const ENTRIES_MAX: usize = READ_PAGES_MAX;
/// As many valid writes as fit in one message: nearly all of them take 9 bytes or more.
const WRITES_MAX: usize = REQUEST_BYTES_MAX / 9;

/// Bytes for a string, and entries for a list.
const LIMITS: &[(&str, usize)] = &[
    ("CommitRequest.note", NOTE_BYTES_MAX),
    ("CommitRequest.writes", WRITES_MAX),
    ("CommitPart.writes", WRITES_MAX),
    // It is not copied until it is known to fit its page.
    ("Write.data", REQUEST_BYTES_MAX),
    ("CommitRequest.packed_writes", REQUEST_BYTES_MAX),
    ("Reads.pages", READS_MAX),
    ("Reads.runs", READ_RUNS_MAX),
    ("FollowRequest.cursors", FOLLOWED_MAX),
    ("SaveCursorsRequest.cursors", CURSORS_MAX),
    ("HeartbeatRequest.cursors", CURSORS_MAX),
];

/// What an entry of a list takes in memory once decoded, beside its bytes.
const ENTRY_BYTES: usize = 48;
const NUMBER_BYTES: usize = 12;
/// Lists in one request's schema, those of nested messages included.
const LISTS_MAX: usize = 32;

/// The fields of a message, by their numbers.
pub struct Schema(Vec<Option<Field>>);

struct Field {
    name: String,
    content: Content,
    /// For a list: the place of its count in the [`Tally`], and its limit.
    list: Option<(usize, usize)>,
}

enum Content {
    Number,
    /// With its limit, and the error past it.
    Text(usize, fn(String) -> Error),
    Message(Schema),
}

/// A list is counted over the whole request, as protobuf joins a message that occurs twice.
#[derive(Default)]
struct Tally {
    entries: [usize; LISTS_MAX],
    decoded_bytes: usize,
}

/// A method of the gRPC contract.
pub struct Method {
    /// Of its requests. A session's are checked call by call, so that each call fails alone.
    pub schema: Schema,
    pub takes_stream: bool,
}

pub fn method_at(path: &str) -> Option<&'static Method> {
    static METHODS: LazyLock<HashMap<String, Method>> = LazyLock::new(|| {
        let contract = contract();
        let service = contract.services().next().expect("the contract has a service");
        let methods = service.methods().map(|method| {
            let message = match method.input().get_field_by_name("calls").map(|calls| calls.kind())
            {
                Some(Kind::Message(call)) => call,
                _ => method.input(),
            };
            let (schema, takes_stream) =
                (Schema::new(&message, &mut 0), method.is_client_streaming());
            (format!("/{}/{}", service.full_name(), method.name()), Method { schema, takes_stream })
        });
        methods.collect()
    });
    METHODS.get(path)
}

fn contract() -> DescriptorPool {
    DescriptorPool::decode(fencepost_proto::DESCRIPTORS).expect("the build made it")
}

impl Schema {
    fn new(message: &MessageDescriptor, lists: &mut usize) -> Self {
        let mut fields = Vec::new();
        for field in message.fields() {
            let number = field.number() as usize;
            fields.resize_with(fields.len().max(number + 1), || None);
            fields[number] = Some(Field::new(&field, lists));
        }
        Self(fields)
    }

    /// Refuses a message that passes a limit. Otherwise tells how much memory decoding it takes.
    pub fn check(&self, message: &[u8]) -> Result<usize> {
        let mut tally = Tally { decoded_bytes: message.len(), ..Tally::default() };
        self.walk(message, &mut tally).map(|()| tally.decoded_bytes)
    }

    fn walk(&self, mut message: &[u8], tally: &mut Tally) -> Result<()> {
        while !message.is_empty() {
            let (number, value) = Self::next_field(&mut message)?;
            let Some(Some(field)) = self.0.get(number as usize) else { continue };
            match (&field.content, value) {
                (_, None) => field.count(1, NUMBER_BYTES, tally)?,
                (Content::Number, Some(packed)) => {
                    let numbers = packed.iter().filter(|byte| **byte < 0x80).count();
                    field.count(numbers, NUMBER_BYTES, tally)?;
                }
                (Content::Text(limit, error), Some(text)) if text.len() > *limit => {
                    return Err(error(too_long(&field.name, *limit)));
                }
                (Content::Text(..), Some(_)) => field.count(1, ENTRY_BYTES, tally)?,
                (Content::Message(schema), Some(inner)) => {
                    field.count(1, ENTRY_BYTES, tally)?;
                    schema.walk(inner, tally)?;
                }
            }
        }
        Ok(())
    }

    /// Takes one field off the front of a message: its number and, if it has a length, its bytes.
    pub fn next_field<'a>(message: &mut &'a [u8]) -> Result<(u32, Option<&'a [u8]>)> {
        let malformed = || Error::Invalid("the message is not valid protobuf".into());
        let (number, wire_type) = decode_key(message).map_err(|_| malformed())?;
        if wire_type != WireType::LengthDelimited {
            let skipped = skip_field(wire_type, number, message, DecodeContext::default());
            return skipped.map(|()| (number, None)).map_err(|_| malformed());
        }
        let length = decode_varint(message).map_err(|_| malformed())?;
        Ok((number, Some(message.split_off(..length as usize).ok_or_else(malformed)?)))
    }
}

impl Field {
    fn new(field: &FieldDescriptor, lists: &mut usize) -> Self {
        let name = format!("{}.{}", field.parent_message().name(), field.name());
        let stated = LIMITS.iter().find(|(key, _)| *key == name).map(|(_, limit)| *limit);
        let is_list = field.is_list() || field.is_map();
        let list = is_list.then(|| (*lists, stated.unwrap_or(ENTRIES_MAX)));
        *lists += usize::from(is_list);
        assert!(*lists <= LISTS_MAX, "the contract has more lists than a tally counts");
        let content = match (field.kind(), stated.filter(|_| !is_list)) {
            (Kind::String | Kind::Bytes, Some(limit)) => Content::Text(limit, Error::TooLarge),
            (Kind::String | Kind::Bytes, None) => Content::Text(TEXT_BYTES_MAX, Error::Invalid),
            (Kind::Message(inner), _) => Content::Message(Schema::new(&inner, lists)),
            _ => Content::Number,
        };
        Self { name: field.name().into(), content, list }
    }

    fn count(&self, entries: usize, entry_bytes: usize, tally: &mut Tally) -> Result<()> {
        let Some((place, limit)) = self.list else { return Ok(()) };
        tally.entries[place] += entries;
        tally.decoded_bytes += entries * entry_bytes;
        if tally.entries[place] > limit { Err(too_many(&self.name, limit)) } else { Ok(()) }
    }
}

/// The same for JSON, which has no schema here: all of its lists together have at most `values_max`
/// entries. A comma inside a string counts too, but no valid request has many.
pub fn check_json(text: &[u8], values_max: usize) -> Result<usize> {
    /// A write has two or three values.
    const VALUE_BYTES: usize = 40;
    let values = text.iter().filter(|byte| **byte == b',').count();
    if values > values_max {
        return Err(Error::TooLarge(format!("this request has at most {values_max} values")));
    }
    Ok(text.len() + values * VALUE_BYTES)
}

/// For the `reads` of a JSON body, before they are sorted.
pub fn check_reads(pages: usize) -> Result<()> {
    if pages > READS_MAX { Err(too_many("reads", READS_MAX)) } else { Ok(()) }
}

/// For a text that is compared with names, and so goes to every shard.
pub fn check_name_part(field: &str, text: &str) -> Result<()> {
    let fits = text.len() <= TEXT_BYTES_MAX;
    if fits { Ok(()) } else { Err(Error::Invalid(too_long(field, TEXT_BYTES_MAX))) }
}

fn too_long(field: &str, limit: usize) -> String {
    format!("`{field}` is at most {limit} bytes")
}

fn too_many(field: &str, limit: usize) -> Error {
    Error::TooLarge(format!("`{field}` has at most {limit} entries"))
}

#[cfg(test)]
mod tests {
    use fencepost_proto as proto;
    use prost::Message;

    use super::*;

    fn check(method: &str, message: &[u8]) -> Result<usize> {
        method_at(&format!("/fencepost.v1.Fencepost/{method}")).unwrap().schema.check(message)
    }

    #[test]
    fn every_stated_limit_names_a_field() {
        for (name, _) in LIMITS {
            let (message, field) = name.split_once('.').unwrap();
            let message = contract().get_message_by_name(&format!("fencepost.v1.{message}"));
            assert!(message.unwrap().get_field_by_name(field).is_some(), "{name}");
        }
    }

    /// Every way to fill one string or list of `message`, or of a message in it, past any limit.
    fn overfilled(message: &MessageDescriptor) -> Vec<(String, Vec<u8>)> {
        let wrap = |field: &FieldDescriptor, bytes: Vec<u8>| {
            let mut wrapped = Vec::new();
            prost::encoding::bytes::encode(field.number(), &bytes, &mut wrapped);
            wrapped
        };
        let mut cases = Vec::new();
        let of_any_size = ["fencepost.v1.Write.data", "fencepost.v1.CommitRequest.packed_writes"];
        for field in message.fields().filter(|field| !of_any_size.contains(&field.full_name())) {
            let mut case = |bytes| cases.push((field.full_name().to_owned(), bytes));
            match field.kind() {
                Kind::Message(_) if field.is_list() => {
                    case(wrap(&field, Vec::new()).repeat(WRITES_MAX + 1))
                }
                Kind::String | Kind::Bytes => case(wrap(&field, vec![b'a'; 2000])),
                _ if field.is_list() => case(wrap(&field, vec![1; READS_MAX + 1])),
                _ => {}
            }
            let inner = field.kind().as_message().map(overfilled).unwrap_or_default();
            cases.extend(inner.into_iter().map(|(name, bytes)| (name, wrap(&field, bytes))));
        }
        cases
    }

    #[test]
    fn every_string_and_list_of_every_request_has_a_limit() {
        let (contract, mut tried) = (contract(), 0);
        let call = contract.get_message_by_name("fencepost.v1.Call").unwrap();
        for method in contract.services().next().unwrap().methods() {
            let message = if method.name() == "Session" { call.clone() } else { method.input() };
            for (field, bytes) in overfilled(&message) {
                let refusal = check(method.name(), &bytes).expect_err(&field).to_string();
                assert!(refusal.contains("at most"), "{field}: {refusal}");
                tried += 1;
            }
        }
        assert!(tried > 50, "{tried}");
    }

    #[test]
    fn a_list_is_counted_however_it_is_spelt() {
        let read = |count| proto::ReadRequest { pages: vec![300; count], ..Default::default() };
        assert!(check("Read", &read(512).encode_to_vec()).is_ok());
        assert!(check("Read", &[3 << 3, 7].repeat(513)).is_err(), "not packed");
        let kind = Some(proto::call::Kind::Read(read(300)));
        let call = proto::Call { number: 1, kind }.encode_to_vec();
        assert!(check("Session", &call).is_ok());
        assert!(check("Session", &call.repeat(2)).is_err(), "in a message that occurs twice");
        assert!(check("Session", &call[..call.len() - 1]).is_err(), "cut short");
    }
}
