//! A pipeline's answer as JSON.
//!
//! Most of an answer is the names of fields, which Serde would search for escapes each time. And
//! `libsql-hrana`'s own types always have `rows_read`, which SQLite does not count.

use fencepost_core::Lsn;
use fencepost_sql::hrana::{StmtResult, StreamResponse, StreamResult, Value};
use serde::Serialize;

struct Json(Vec<u8>);

/// The answer has roughly `bytes`.
pub fn encode(
    baton: Option<String>,
    results: &[StreamResult],
    lsn: Option<Lsn>,
    bytes: usize,
) -> Vec<u8> {
    let mut json = Json(Vec::with_capacity(bytes));
    json.raw(r#"{"baton":"#).value(baton).raw(r#","base_url":null,"results":"#);
    json.list(results, |json, result| json.result(result, lsn.map(|lsn| lsn.0))).raw("}");
    json.0
}

impl Json {
    fn result(&mut self, result: &StreamResult, lsn: Option<u64>) -> &mut Self {
        match result {
            StreamResult::Ok { response: StreamResponse::Execute(done) } => {
                self.raw(r#"{"type":"ok","response":{"type":"execute","result":"#);
                self.statement(&done.result, lsn).raw("}}")
            }
            StreamResult::Ok { response: StreamResponse::Batch(done) } => {
                self.raw(r#"{"type":"ok","response":{"type":"batch","result":{"step_results":"#);
                self.list(&done.result.step_results, |json, step| match step {
                    Some(result) => json.statement(result, lsn),
                    None => json.raw("null"),
                });
                self.raw(r#","step_errors":"#).value(&done.result.step_errors);
                self.raw(r#","replication_index":"#).quoted(lsn).raw("}}}")
            }
            other => self.value(other),
        }
    }

    fn statement(&mut self, result: &StmtResult, lsn: Option<u64>) -> &mut Self {
        self.raw(r#"{"cols":"#).list(&result.cols, |json, column| {
            json.raw(r#"{"name":"#).value(&column.name);
            json.raw(r#","decltype":"#).value(&column.decltype).raw("}")
        });
        self.raw(r#","rows":"#).list(&result.rows, |json, row| json.list(&row.values, Self::cell));
        self.raw(r#","affected_row_count":"#).value(result.affected_row_count);
        self.raw(r#","last_insert_rowid":"#).quoted(result.last_insert_rowid);
        self.raw(r#","replication_index":"#).quoted(lsn);
        self.raw(r#","rows_written":"#).value(result.rows_written);
        self.raw(r#","query_duration_ms":"#).value(result.query_duration_ms).raw("}")
    }

    fn cell(&mut self, cell: &Value) -> &mut Self {
        match cell {
            Value::Integer { value } => {
                self.raw(r#"{"type":"integer","value":"#).quoted(Some(value)).raw("}")
            }
            Value::Text { value } => self.raw(r#"{"type":"text","value":"#).value(value).raw("}"),
            other => self.value(other),
        }
    }

    fn list<T>(
        &mut self,
        items: &[T],
        write: impl for<'a> Fn(&'a mut Self, &T) -> &'a mut Self,
    ) -> &mut Self {
        self.raw("[");
        for (place, item) in items.iter().enumerate() {
            write(if place == 0 { self } else { self.raw(",") }, item);
        }
        self.raw("]")
    }

    /// An integer as a string, since JavaScript would round a number.
    fn quoted(&mut self, integer: Option<impl Serialize>) -> &mut Self {
        match integer {
            Some(integer) => self.raw("\"").value(integer).raw("\""),
            None => self.raw("null"),
        }
    }

    fn value(&mut self, value: impl Serialize) -> &mut Self {
        serde_json::to_writer(&mut self.0, &value).expect("results are plain JSON");
        self
    }

    fn raw(&mut self, json: &str) -> &mut Self {
        self.0.extend_from_slice(json.as_bytes());
        self
    }
}
