//! Hrana's cursors: a batch whose answer comes as lines. None is sent before all are durable.

use std::io::{self, Write};

use fencepost_sql::hrana::{
    CursorEntry, CursorRespBody, StepBeginEntry, StepErrorEntry, StmtResult, StreamResponse,
    StreamResult,
};
use serde::Serialize;
use serde_json::ser::{Formatter, Serializer};

/// `libsql-hrana`'s own entry has the rowid as a number, which JavaScript would round.
#[derive(Serialize)]
#[serde(tag = "type", rename = "step_end")]
struct StepEnd {
    affected_row_count: u64,
    last_insert_rowid: Option<String>,
}

/// The answer to a pipeline of one batch.
pub fn lines(baton: Option<String>, mut results: Vec<StreamResult>) -> serde_json::Result<Vec<u8>> {
    let mut lines = Vec::new();
    add(&mut lines, CursorRespBody { baton, base_url: None })?;
    let Some(StreamResult::Ok { response: StreamResponse::Batch(batch) }) = results.pop() else {
        unreachable!("a batch on an open stream fails only with its whole request")
    };
    let steps = batch.result.step_results.into_iter().zip(batch.result.step_errors);
    for (step, (result, error)) in (0..).zip(steps) {
        if let Some(StmtResult { cols, rows, affected_row_count, last_insert_rowid, .. }) = result {
            add(&mut lines, CursorEntry::StepBegin(StepBeginEntry { step, cols }))?;
            rows.into_iter().try_for_each(|row| add(&mut lines, CursorEntry::Row { row }))?;
            let last_insert_rowid = last_insert_rowid.map(|rowid| rowid.to_string());
            add(&mut lines, StepEnd { affected_row_count, last_insert_rowid })?;
        }
        if let Some(error) = error {
            add(&mut lines, CursorEntry::StepError(StepErrorEntry { step, error }))?;
        }
    }
    Ok(lines)
}

pub fn add(lines: &mut Vec<u8>, line: impl Serialize) -> serde_json::Result<()> {
    line.serialize(&mut Serializer::with_formatter(&mut *lines, OneLine))?;
    lines.push(b'\n');
    Ok(())
}

/// Also escapes the ends of lines that JSON allows in a text. Turso's driver for Python splits there.
struct OneLine;

impl Formatter for OneLine {
    fn write_string_fragment<W: Write + ?Sized>(
        &mut self,
        to: &mut W,
        text: &str,
    ) -> io::Result<()> {
        let mut start = 0;
        for (at, sign) in text.char_indices() {
            if matches!(sign, '\u{85}' | '\u{2028}' | '\u{2029}') {
                write!(to, "{}\\u{:04x}", &text[start..at], u32::from(sign))?;
                start = at + sign.len_utf8();
            }
        }
        to.write_all(&text.as_bytes()[start..])
    }
}
