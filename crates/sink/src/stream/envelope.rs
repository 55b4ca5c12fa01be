//! Turns a commit's rows into messages, in the envelope of Debezium's JSON without schemas.

use std::{collections::BTreeMap, sync::Arc};

use fencepost_client::{Event, Lsn, Op, Origin, Record, Row, VolumeName};
use serde::Serialize;

/// What a hook's array or Kafka's batch adds to a message, at most.
const FRAMING_BYTES: usize = 24;

/// One row's change, or a snapshot without rows.
pub struct Message {
    pub volume: VolumeName,
    pub lsn: Lsn,
    /// Whether it ends its commit.
    pub is_last: bool,
    pub is_snapshot: bool,
    table: Option<Arc<str>>,
    pub key: Vec<u8>,
    pub value: Vec<u8>,
}

#[derive(Serialize)]
struct Key<'a> {
    db: &'a VolumeName,
    table: Option<&'a str>,
    key: Option<&'a Record>,
}

#[derive(Serialize)]
struct Envelope<'a> {
    before: Option<&'a Record>,
    after: Option<&'a Record>,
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
    table: Option<&'a str>,
    lsn: Lsn,
    origin: Option<Origin>,
    author: &'a Option<String>,
}

#[derive(Serialize)]
struct Transaction<'a> {
    id: &'a str,
    total_order: u64,
    /// The place among the commit's rows of this table, which no choice of tables changes.
    data_collection_order: u64,
    last: bool,
}

/// Numbers the rows of commits that come in parts.
#[derive(Default)]
pub struct Envelopes(BTreeMap<VolumeName, Unfinished>);

#[derive(Default)]
struct Unfinished {
    lsn: Lsn,
    rows_sent: u64,
    rows_sent_by_table: BTreeMap<Option<Arc<str>>, u64>,
    /// It is the commit's last if the further parts have no rows.
    held: Option<Row>,
}

impl Message {
    pub fn size_bytes(&self) -> usize {
        self.key.len() + self.value.len() + FRAMING_BYTES
    }

    /// Says that it `is`, or may be, too large for the target, and what to do.
    pub fn too_large(&self, is: &str) -> String {
        let (Self { volume, lsn, .. }, bytes) = (self, self.size_bytes());
        let table = self.table.as_deref().unwrap_or_default();
        let way_past = match self.is_snapshot {
            true => "delete the row, and move the snapshot by a skip from 1 through that commit",
            false => "use `fencepost skip`",
        };
        format!(
            "a row of {volume} at LSN {lsn} has {bytes} bytes, which {is} too large for the \
             target; raise its limit, leave the table {table:?} out, or {way_past}"
        )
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
        let mut commit = self.0.remove(volume).filter(|it| it.lsn == lsn).unwrap_or_default();
        rows.splice(..0, commit.held.take());
        let held = if more { rows.pop() } else { None };
        let (id, ts_ms) = (format!("{volume}:{lsn}"), jiff::Timestamp::now().as_millisecond());
        let is_snapshot = origin == Some(Origin::Snapshot);
        let mut rows = Vec::from_iter(rows.iter().map(Some));
        // A reader must empty its copy all the same.
        if is_snapshot && !more && rows.is_empty() {
            rows.push(None);
        }
        let rows_in_all = (!more).then_some(commit.rows_sent + rows.len() as u64);
        let message = |row: Option<&Row>| {
            let (name, table) = (row.map(|it| it.table.clone()), row.map(|it| &*it.table));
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
            let op = match row.map(Row::op) {
                Some(Op::Insert) if is_snapshot => 'r',
                Some(Op::Insert) => 'c',
                Some(Op::Update) => 'u',
                Some(Op::Delete) => 'd',
                None => 't',
            };
            let of_table = commit.rows_sent_by_table.entry(name.clone()).or_default();
            let (total_order, data_collection_order) = (commit.rows_sent + 1, *of_table + 1);
            (commit.rows_sent, *of_table) = (total_order, data_collection_order);
            let last = Some(total_order) == rows_in_all;
            let transaction = Transaction { id: &id, total_order, data_collection_order, last };
            let key = json(&Key { db: volume, table, key: row.map(|it| &it.key) });
            let (before, after) =
                row.map_or((None, None), |it| (it.before.as_ref(), it.after.as_ref()));
            let value = json(&Envelope { before, after, source, transaction, op, ts_ms });
            Message {
                volume: volume.clone(),
                lsn,
                is_last: last,
                is_snapshot,
                table: name,
                key,
                value,
            }
        };
        let messages = rows.into_iter().map(message).collect();
        if more {
            self.0.insert(volume.clone(), Unfinished { lsn, held, ..commit });
        }
        messages
    }
}

fn json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("a row has only texts as its keys")
}
