//! A request's JSON, as `libsql-hrana`'s types.
//!
//! Their own decoders build every value twice, as a tag may come after the fields that it governs.
//! They also refuse escapes in blobs and integers, which PHP, .NET and Gson write. So each tagged
//! object is read here as one plain struct with the fields of all its kinds.

use std::{borrow::Cow, fmt};

use base64::{Engine, prelude::BASE64_STANDARD_NO_PAD};
use fencepost_core::Error;
use fencepost_sql::hrana::{self, BatchCond, PipelineReqBody, StreamRequest};
use serde::{Deserialize, Deserializer, de};

use super::Endpoint;
use crate::http::request;

/// What a value, a list or an object may take while it is decoded.
const VALUE_BYTES: usize = 128;
/// Those in one request: a batch of some 20,000 statements.
const VALUES_MAX: usize = 1 << 20;
/// Up to this many, it does not matter if some of the signs that were counted are inside strings.
const ROUGH_VALUES_MAX: usize = 1 << 10;

/// A cursor becomes a pipeline of one batch.
pub fn decode(endpoint: Endpoint, body: &[u8]) -> Result<PipelineReqBody, Error> {
    #[derive(Deserialize)]
    struct Pipeline {
        baton: Option<String>,
        requests: Vec<Request>,
    }
    #[derive(Deserialize)]
    struct Cursor {
        baton: Option<String>,
        batch: Batch,
    }
    Ok(match endpoint {
        Endpoint::Pipeline => {
            let Pipeline { baton, requests } = request::decode(body)?;
            PipelineReqBody { baton, requests: requests.into_iter().map(|it| it.0).collect() }
        }
        Endpoint::Cursor => {
            let Cursor { baton, batch } = request::decode(body)?;
            PipelineReqBody { baton, requests: vec![batch.into()] }
        }
    })
}

/// The most memory that a body takes, with all that is decoded from it.
pub fn decoded_bytes(body: &[u8]) -> Result<usize, Error> {
    let may_start_value = |byte: &u8| matches!(byte, b',' | b'[' | b'{');
    // Sums of bytes are vectorised, and a run of this length cannot overflow one.
    let count = |run: &[u8]| run.iter().map(|byte| u8::from(may_start_value(byte))).sum::<u8>();
    let mut values: usize = body.chunks(128).map(|run| usize::from(count(run))).sum();
    if values > ROUGH_VALUES_MAX {
        let (mut is_quoted, mut is_escaped) = (false, false);
        for byte in body {
            values -= usize::from(is_quoted && may_start_value(byte));
            is_quoted ^= *byte == b'"' && !is_escaped;
            is_escaped = *byte == b'\\' && !is_escaped;
        }
    }
    if values > VALUES_MAX {
        return Err(Error::TooLarge(format!("this request has at most {VALUES_MAX} values")));
    }
    Ok(3 * body.len() + VALUE_BYTES * values)
}

fn needs<T>(field: Option<T>, name: &str) -> Result<T, String> {
    field.ok_or_else(|| format!("missing field `{name}`"))
}

#[derive(Deserialize)]
#[serde(try_from = "RequestFields")]
struct Request(StreamRequest);

#[derive(Deserialize)]
#[serde(expecting = "a request")]
struct RequestFields {
    r#type: RequestKind,
    stmt: Option<Statement>,
    batch: Option<Batch>,
    sql: Option<String>,
    sql_id: Option<i32>,
}

#[derive(Deserialize)]
#[serde(variant_identifier, rename_all = "snake_case")]
enum RequestKind {
    Close,
    Execute,
    Batch,
    Sequence,
    Describe,
    StoreSql,
    CloseSql,
    GetAutocommit,
}

impl TryFrom<RequestFields> for Request {
    type Error = String;

    fn try_from(fields: RequestFields) -> Result<Self, String> {
        let RequestFields { r#type, stmt, batch, sql, sql_id } = fields;
        let replication_index = None;
        Ok(Self(match r#type {
            RequestKind::Close => StreamRequest::Close(hrana::CloseStreamReq {}),
            RequestKind::Execute => StreamRequest::Execute(hrana::ExecuteStreamReq {
                stmt: needs(stmt, "stmt")?.into(),
            }),
            RequestKind::Batch => needs(batch, "batch")?.into(),
            RequestKind::Sequence => {
                StreamRequest::Sequence(hrana::SequenceStreamReq { sql, sql_id, replication_index })
            }
            RequestKind::Describe => {
                StreamRequest::Describe(hrana::DescribeStreamReq { sql, sql_id, replication_index })
            }
            RequestKind::StoreSql => {
                let (sql_id, sql) = (needs(sql_id, "sql_id")?, needs(sql, "sql")?);
                StreamRequest::StoreSql(hrana::StoreSqlStreamReq { sql_id, sql })
            }
            RequestKind::CloseSql => {
                let sql_id = needs(sql_id, "sql_id")?;
                StreamRequest::CloseSql(hrana::CloseSqlStreamReq { sql_id })
            }
            RequestKind::GetAutocommit => {
                StreamRequest::GetAutocommit(hrana::GetAutocommitStreamReq {})
            }
        }))
    }
}

#[derive(Deserialize)]
struct Batch {
    steps: Vec<Step>,
}

#[derive(Deserialize)]
struct Step {
    condition: Option<Condition>,
    stmt: Statement,
}

impl From<Batch> for StreamRequest {
    fn from(Batch { steps }: Batch) -> Self {
        let step = |Step { condition, stmt }| hrana::BatchStep {
            condition: condition.map(|it| it.0),
            stmt: stmt.into(),
        };
        let steps = steps.into_iter().map(step).collect();
        Self::Batch(hrana::BatchStreamReq {
            batch: hrana::Batch { steps, replication_index: None },
        })
    }
}

#[derive(Deserialize)]
#[serde(try_from = "ConditionFields")]
struct Condition(BatchCond);

#[derive(Deserialize)]
#[serde(expecting = "a condition")]
struct ConditionFields {
    r#type: ConditionKind,
    step: Option<u32>,
    cond: Option<Box<Condition>>,
    conds: Option<Vec<Condition>>,
}

#[derive(Deserialize)]
#[serde(variant_identifier, rename_all = "snake_case")]
enum ConditionKind {
    Ok,
    Error,
    Not,
    And,
    Or,
    IsAutocommit,
}

impl TryFrom<ConditionFields> for Condition {
    type Error = String;

    fn try_from(fields: ConditionFields) -> Result<Self, String> {
        let ConditionFields { r#type, step, cond, conds } = fields;
        let list = conds
            .map(|all| hrana::BatchCondList { conds: all.into_iter().map(|it| it.0).collect() });
        Ok(Self(match r#type {
            ConditionKind::Ok => BatchCond::Ok { step: needs(step, "step")? },
            ConditionKind::Error => BatchCond::Error { step: needs(step, "step")? },
            ConditionKind::Not => BatchCond::Not { cond: needs(cond, "cond")?.0.into() },
            ConditionKind::And => BatchCond::And(needs(list, "conds")?),
            ConditionKind::Or => BatchCond::Or(needs(list, "conds")?),
            ConditionKind::IsAutocommit => BatchCond::IsAutocommit {},
        }))
    }
}

#[derive(Deserialize)]
struct Statement {
    sql: Option<String>,
    sql_id: Option<i32>,
    #[serde(default)]
    args: Vec<Value>,
    #[serde(default)]
    named_args: Vec<NamedArg>,
    want_rows: Option<bool>,
}

#[derive(Deserialize)]
struct NamedArg {
    name: String,
    value: Value,
}

impl From<Statement> for hrana::Stmt {
    fn from(Statement { sql, sql_id, args, named_args, want_rows }: Statement) -> Self {
        let named = |NamedArg { name, value }| hrana::NamedArg { name, value: value.0 };
        Self {
            sql,
            sql_id,
            args: args.into_iter().map(|it| it.0).collect(),
            named_args: named_args.into_iter().map(named).collect(),
            want_rows,
            replication_index: None,
        }
    }
}

#[derive(Deserialize)]
#[serde(try_from = "ValueFields")]
struct Value(hrana::Value);

#[derive(Deserialize)]
#[serde(expecting = "a value with its `type`")]
struct ValueFields<'a> {
    r#type: ValueKind,
    #[serde(borrow)]
    value: Option<Scalar<'a>>,
    #[serde(borrow)]
    base64: Option<Scalar<'a>>,
}

#[derive(Deserialize)]
#[serde(variant_identifier, rename_all = "snake_case")]
enum ValueKind {
    Null,
    Integer,
    Float,
    Text,
    Blob,
}

enum Scalar<'a> {
    Text(Cow<'a, str>),
    Number(f64),
}

impl TryFrom<ValueFields<'_>> for Value {
    type Error = &'static str;

    fn try_from(ValueFields { r#type, value, base64 }: ValueFields) -> Result<Self, Self::Error> {
        let not_integer = "an integer's `value` must be a decimal of 64 bits, as a string";
        let not_blob = "a blob needs `base64`, as a string in that encoding";
        Ok(Self(match (r#type, value, base64) {
            (ValueKind::Null, ..) => hrana::Value::Null,
            (ValueKind::Integer, Some(Scalar::Text(text)), _) => {
                hrana::Value::Integer { value: text.parse().map_err(|_| not_integer)? }
            }
            (ValueKind::Float, Some(Scalar::Number(value)), _) => hrana::Value::Float { value },
            (ValueKind::Text, Some(Scalar::Text(text)), _) => {
                hrana::Value::Text { value: text.into() }
            }
            (ValueKind::Blob, _, Some(Scalar::Text(text))) => {
                let bytes = BASE64_STANDARD_NO_PAD.decode(text.trim_end_matches('='));
                hrana::Value::Blob { value: bytes.map_err(|_| not_blob)?.into() }
            }
            (ValueKind::Integer, ..) => return Err(not_integer),
            (ValueKind::Float, ..) => return Err("a float's `value` must be a number"),
            (ValueKind::Text, ..) => return Err("a text's `value` must be a string"),
            (ValueKind::Blob, ..) => return Err(not_blob),
        }))
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for Scalar<'a> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_any(ScalarVisitor)
    }
}

struct ScalarVisitor;

impl<'de> de::Visitor<'de> for ScalarVisitor {
    type Value = Scalar<'de>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a string or a number")
    }

    fn visit_borrowed_str<E>(self, text: &'de str) -> Result<Self::Value, E> {
        Ok(Scalar::Text(text.into()))
    }

    fn visit_str<E>(self, text: &str) -> Result<Self::Value, E> {
        Ok(Scalar::Text(text.to_owned().into()))
    }

    fn visit_f64<E>(self, number: f64) -> Result<Self::Value, E> {
        Ok(Scalar::Number(number))
    }

    fn visit_i64<E>(self, number: i64) -> Result<Self::Value, E> {
        Ok(Scalar::Number(number as f64))
    }

    fn visit_u64<E>(self, number: u64) -> Result<Self::Value, E> {
        Ok(Scalar::Number(number as f64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_of_request_decodes_as_libsql_decodes_it() {
        let body = r#"{"baton": "b", "more": [1], "requests": [
            {"sql_id": 1, "sql": "SELECT \"a\"", "type": "store_sql"},
            {"type": "execute", "stmt": {"sql_id": 1, "want_rows": false, "args": [
                {"value": "-9223372036854775808", "type": "integer"}, {"type": "null", "value": null},
                {"type": "float", "value": 0.1}, {"type": "float", "value": -3},
                {"type": "text", "value": "\u00e9\n"}, {"base64": "AP8=", "type": "blob"}],
                "named_args": [{"name": ":a", "value": {"type": "float", "value": 3}}]}},
            {"type": "batch", "batch": {"steps": [{"condition": null, "stmt": {"sql": "BEGIN"}},
                {"stmt": {"sql": "END"}, "condition": {"type": "or", "conds": [
                    {"type": "not", "cond": {"step": 0, "type": "ok"}}, {"type": "is_autocommit"},
                    {"type": "and", "conds": [{"type": "error", "step": 7}]}]}}]}},
            {"type": "sequence", "sql": "a; b"}, {"type": "describe", "sql_id": 1},
            {"type": "close_sql", "sql_id": 1}, {"type": "get_autocommit"}, {"type": "close"}]}"#;
        let json = |body: PipelineReqBody| serde_json::to_string(&body).unwrap();
        let ours = decode(Endpoint::Pipeline, body.as_bytes()).unwrap();
        assert_eq!(json(ours), json(serde_json::from_str(body).unwrap()));
    }

    #[test]
    fn signs_inside_a_long_text_are_not_counted_as_values() {
        let body = format!(r#"["\"{}"]"#, ",".repeat(2 * VALUES_MAX));
        assert_eq!(decoded_bytes(body.as_bytes()), Ok(3 * body.len() + VALUE_BYTES));
    }
}
