//! Turns a commit's rows into messages, in the envelope of Debezium's JSON without schemas.

use std::collections::BTreeMap;

use fencepost::{Event, Lsn, Op, Origin, Record, Row, VolumeName};
use serde::Serialize;

/// One row's change.
pub struct Message {
    pub volume: VolumeName,
    pub lsn: Lsn,
    pub key: Vec<u8>,
    pub value: Vec<u8>,
}

#[derive(Serialize)]
struct Key<'a> {
    db: &'a VolumeName,
    table: &'a str,
    key: &'a Record,
}

#[derive(Serialize)]
struct Envelope<'a> {
    before: &'a Option<Record>,
    after: &'a Option<Record>,
    source: Source<'a>,
    transaction: Transaction<'a>,
    op: char,
    ts_ms: i64,
}

#[derive(Serialize)]
struct Source<'a> {
    version: &'static str,
    connector: &'static str,
    ts_ms: u64,
    snapshot: &'static str,
    db: &'a VolumeName,
    table: &'a str,
    lsn: Lsn,
    origin: Option<Origin>,
    author: &'a Option<String>,
}

#[derive(Serialize)]
struct Transaction<'a> {
    id: &'a str,
    total_order: u64,
    last: bool,
}

/// Numbers the rows of commits that come in parts.
#[derive(Default)]
pub struct Envelopes(BTreeMap<VolumeName, Unfinished>);

#[derive(Default)]
struct Unfinished {
    lsn: Lsn,
    rows_sent: u64,
    /// It is the commit's last if the further parts have no rows.
    held: Option<Row>,
}

impl Message {
    pub fn size_bytes(&self) -> usize {
        self.key.len() + self.value.len()
    }
}

impl Envelopes {
    /// The volume's open commit will come again from its start.
    pub fn forget(&mut self, volume: &VolumeName) {
        self.0.remove(volume);
    }

    pub fn of(&mut self, event: Event) -> Vec<Message> {
        let (volume, head, author, more) = (&event.volume, event.head, &event.author, event.more);
        let (lsn, origin, mut rows) = (head.lsn, event.rows.origin, event.rows.rows);
        let earlier = self.0.remove(volume).filter(|it| it.lsn == lsn).unwrap_or_default();
        rows.splice(..0, earlier.held);
        let held = if more { rows.pop() } else { None };
        let rows_sent = earlier.rows_sent + rows.len() as u64;
        if more {
            self.0.insert(volume.clone(), Unfinished { lsn, rows_sent, held });
        }
        let (id, ts_ms) = (format!("{volume}:{lsn}"), jiff::Timestamp::now().as_millisecond());
        let is_snapshot = origin == Some(Origin::Snapshot);
        let message = |(row, total_order): (&Row, u64)| {
            let Row { table, key, before, after } = row;
            let source = Source {
                version: env!("CARGO_PKG_VERSION"),
                connector: "fencepost",
                ts_ms: head.time.0 / 1000,
                snapshot: if is_snapshot { "true" } else { "false" },
                db: volume,
                table,
                lsn,
                origin,
                author,
            };
            let op = match row.op() {
                Op::Insert if is_snapshot => 'r',
                Op::Insert => 'c',
                Op::Update => 'u',
                Op::Delete => 'd',
            };
            let last = !more && total_order == rows_sent;
            let transaction = Transaction { id: &id, total_order, last };
            let key = json(&Key { db: volume, table, key });
            let value = json(&Envelope { before, after, source, transaction, op, ts_ms });
            Message { volume: volume.clone(), lsn, key, value }
        };
        rows.iter().zip(earlier.rows_sent + 1..).map(message).collect()
    }
}

fn json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("a row has only texts as its keys")
}
