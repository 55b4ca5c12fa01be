//! A database file whose states are a volume's history, and a copy that is kept by rows alone.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use fencepost_core::rows::{Record, Row, Rows, Value};
use fencepost_core::{
    Bulk, Changes, Commit, CommitId, Head, Lsn, PAGE_BYTES, Page, PageNo, Result, changed_bytes,
    zero_page,
};
use fencepost_rows::{Reader, Source, Tables};
use futures::{TryStreamExt, executor::block_on};
use rusqlite::{Connection, types::ValueRef};

use crate::copy::{Copy, Fields};

/// Every state of a volume.
pub struct Volume {
    pub states: Vec<Vec<Page>>,
    head: Head,
    pub pages_read: AtomicUsize,
}

#[async_trait::async_trait]
impl Source for Volume {
    async fn read(&self, lsn: Lsn, pages: &[PageNo]) -> Result<Vec<Page>> {
        self.pages_read.fetch_add(pages.len(), Relaxed);
        Ok(pages.iter().map(|page| self.states[lsn.0 as usize][*page as usize].clone()).collect())
    }
}

impl Volume {
    pub fn new() -> Self {
        Self { states: vec![Vec::new()], head: Head::default(), pages_read: 0.into() }
    }

    /// Commits what makes `file` the volume's content.
    pub fn commit(&mut self, file: &[u8], is_uploaded: bool) -> Arc<Commit> {
        let (old, zeros) = (self.states.last().unwrap(), zero_page());
        let (mut state, mut writes) = (Vec::new(), Vec::new());
        for (page, new) in file.chunks(PAGE_BYTES).enumerate() {
            let old = old.get(page).unwrap_or(&zeros);
            state.push(if old == new { old.clone() } else { Page::copy_from_slice(new) });
            if old != new {
                writes.extend(changed_bytes(page as PageNo, old, &state[page]));
            }
        }
        let mut changes = Changes::of(writes).unwrap();
        if is_uploaded {
            let (pages, content, (tenure, nonce, layout)) =
                (changes.pages(), changes.content(), Default::default());
            changes = Changes::Bulk(Bulk { tenure, nonce, pages, content, layout }.into());
        }
        let page_count_before = self.head.page_count;
        self.head = self.head.next(changes.content(), state.len() as u32, false, self.head.time);
        self.states.push(state);
        let (id, attributes) = (CommitId::stand_in(0), Default::default());
        Arc::new(Commit { head: self.head, page_count_before, id, digest: 0, attributes, changes })
    }

    pub fn parts(&self, reader: &mut Reader, commit: &Commit) -> Result<Vec<Rows>> {
        let parts: Vec<_> = block_on(reader.rows(self, commit).try_collect())?;
        assert_eq!(parts.iter().position(|(_, is_last)| *is_last), Some(parts.len() - 1));
        Ok(parts.into_iter().map(|(rows, _)| rows).collect())
    }
}

pub struct Rig {
    file: tempfile::NamedTempFile,
    pub db: Connection,
    pub volume: Volume,
    pub reader: Reader,
    pub copy: Copy,
}

impl Rig {
    pub fn new(pragmas: &str) -> Self {
        let file = tempfile::NamedTempFile::new().unwrap();
        let db = open(&file, pragmas);
        Self {
            file,
            db,
            volume: Volume::new(),
            reader: Reader::new(Tables::default()),
            copy: Copy::default(),
        }
    }

    pub fn bytes(&self) -> Vec<u8> {
        std::fs::read(self.file.path()).unwrap()
    }

    /// Puts an earlier state's pages into the file.
    pub fn restore(&mut self, lsn: usize) {
        self.db = Connection::open_in_memory().unwrap();
        std::fs::write(self.file.path(), self.volume.states[lsn].concat()).unwrap();
        self.db = open(&self.file, "");
    }

    /// Runs SQL as one commit of the volume, without reading its rows.
    pub fn commit(&mut self, sql: &str) -> Arc<Commit> {
        self.db.execute_batch(sql).unwrap();
        self.volume.commit(&self.bytes(), false)
    }

    /// Runs SQL as one commit, and gives its rows once they are checked.
    pub fn run(&mut self, sql: &str) -> Vec<Row> {
        let commit = self.commit(sql);
        self.check(&commit).into_iter().flat_map(|part| part.rows).collect()
    }

    /// Applies a commit's rows to the copy, which must then be what SQLite reads.
    pub fn check(&mut self, commit: &Commit) -> Vec<Rows> {
        let parts = self.volume.parts(&mut self.reader, commit).unwrap();
        let afresh = self.volume.parts(&mut Reader::new(Tables::default()), commit).unwrap();
        assert!(parts == afresh, "a new reader gives other rows");
        self.copy.apply(&parts);
        self.copy.assert_is(&self.content());
        parts
    }

    pub fn names(&self, query: &str) -> Vec<String> {
        let mut query = self.db.prepare(query).unwrap();
        query.query_map([], |row| row.get(0)).unwrap().map(|name| name.unwrap()).collect()
    }

    pub fn tables(&self) -> Vec<String> {
        self.names("SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage > 0 AND name NOT LIKE 'sqlite%'")
    }

    fn content(&self) -> Copy {
        Copy(self.tables().into_iter().map(|table| (table.clone(), self.rows(&table))).collect())
    }

    fn rows(&self, table: &str) -> BTreeMap<Fields, Fields> {
        let columns = self
            .names(&format!("SELECT name FROM pragma_table_xinfo('{table}') WHERE hidden != 2"));
        let key = self
            .names(&format!("SELECT name FROM pragma_table_xinfo('{table}') WHERE pk ORDER BY pk"));
        let rowid = self
            .names(&format!("SELECT iif(wr, 'NULL', 'rowid') FROM pragma_table_list('{table}')"));
        let query =
            format!("SELECT [{}], {} AS rowid FROM [{table}]", columns.join("], ["), rowid[0]);
        let mut query = self.db.prepare(&query).unwrap();
        let rows = query.query_map([], |row| {
            let value = |name: &str| match row.get_ref_unwrap(name) {
                ValueRef::Null => Value::Null,
                ValueRef::Integer(integer) => Value::Integer(integer),
                ValueRef::Real(real) => Value::Real(real),
                ValueRef::Text(text) => String::from_utf8(text.into())
                    .map_or(Value::InvalidText(text.into()), Value::Text),
                ValueRef::Blob(blob) => Value::Blob(blob.into()),
            };
            let is_vague = key.is_empty() || key.iter().any(|name| value(name) == Value::Null);
            let key = key.iter().map(String::as_str).chain(is_vague.then_some("rowid"));
            let entry = |name: &str| (name.to_owned(), shown(&value(name)));
            Ok((key.map(entry).collect(), columns.iter().map(|name| entry(name)).collect()))
        });
        rows.unwrap().map(|row| row.unwrap()).collect()
    }
}

fn open(file: &tempfile::NamedTempFile, pragmas: &str) -> Connection {
    let db = Connection::open(file.path()).unwrap();
    db.create_collation("backwards", |a, b| b.to_lowercase().cmp(&a.to_lowercase())).unwrap();
    db.execute_batch(&format!("PRAGMA journal_mode = MEMORY; PRAGMA synchronous = OFF; {pragmas}"))
        .unwrap();
    db
}

pub fn text(record: &Record) -> String {
    record.iter().map(|(name, value)| format!("{name}={} ", shown(value))).collect()
}

pub fn shown(value: &Value) -> String {
    match value {
        Value::Text(text) => format!("'{text}'"),
        Value::Blob(blob) => format!(
            "x{}:{:x}",
            blob.len(),
            std::hash::BuildHasher::hash_one(&rustc_hash::FxBuildHasher, blob)
        ),
        Value::InvalidText(text) => format!("'{}'!", text.escape_ascii()),
        Value::Integer(integer) => integer.to_string(),
        Value::Real(real) => format!("{real:?}"),
        Value::Null => "null".into(),
    }
}
