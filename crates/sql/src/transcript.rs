//! What an open transaction has run, and what its client was told, so that it can run again.
//!
//! A client knows of a transaction only its results. If its statements give the very same results
//! on a later state, then nobody can tell that it did not begin there. So the first run is rolled
//! back, and the second, which is in a turn, is the one that commits. This compares no pages, so
//! rows that only share a page with those that were read make no conflict.

use std::hash::{BuildHasher, Hash, Hasher, RandomState};
use std::mem::discriminant;
use std::sync::Arc;

use fencepost_core::Lsn;

use crate::hrana::{self, Stmt, StmtResult, Value};
use crate::limits::{TRANSCRIPT_BYTES_MAX, TRANSCRIPT_WORK_MAX};
use crate::sqlite::memory::Charge;

/// What a step or an argument counts as, beside its own bytes.
const ITEM_BYTES: usize = 128;

/// What a statement told its client. One of a script tells only its error.
pub type Told<'a> = Result<Option<&'a StmtResult>, &'a hrana::Error>;

pub enum Step {
    /// It has its own text, as a stored one may be closed.
    Execute(Stmt),
    /// The first statement of this part of a script.
    Script(String),
}

pub struct Transcript {
    /// From the one that began the transaction, each with the digest of what it told.
    pub steps: Vec<(Arc<Step>, u64)>,
    /// The stream's, before the transaction.
    pub last_insert_rowid: i64,
    pub changes: (u64, u64),
    pub defers_keys: bool,
    /// The state on which its client was last answered.
    pub state: Option<Lsn>,
    /// Random, so that no writer can choose values whose digests are equal.
    keys: RandomState,
    bytes: usize,
    work: u64,
    charge: Charge,
}

impl Clone for Transcript {
    /// The copy shares the steps, and counts them too, as it may outlast the original.
    fn clone(&self) -> Self {
        let (steps, keys, mut charge) = (self.steps.clone(), self.keys.clone(), Charge::default());
        charge.add(self.bytes);
        Self { steps, keys, charge, ..*self }
    }
}

impl Transcript {
    pub fn new(last_insert_rowid: i64, changes: (u64, u64), defers_keys: bool) -> Self {
        let (steps, keys, bytes, work, charge) = Default::default();
        Self {
            steps,
            last_insert_rowid,
            changes,
            defers_keys,
            state: None,
            keys,
            bytes,
            work,
            charge,
        }
    }

    /// `None` once it is too long to keep, or to run again while other writers wait.
    pub fn and(mut self, step: Step, told: Told, work: u64) -> Option<Self> {
        let bytes = step.bytes();
        (self.bytes, self.work) = (self.bytes + bytes, self.work + work);
        let fits = self.bytes <= TRANSCRIPT_BYTES_MAX && self.work <= TRANSCRIPT_WORK_MAX;
        (fits && self.charge.add(bytes)).then(|| {
            self.steps.push((step.into(), self.digest(told)));
            self
        })
    }

    pub fn digest(&self, told: Told) -> u64 {
        let hasher = &mut self.keys.build_hasher();
        told.err().map(|error| (&error.code, &error.message)).hash(hasher);
        if let Ok(Some(result)) = told {
            (result.affected_row_count, result.last_insert_rowid).hash(hasher);
            (result.cols.len(), result.rows.len()).hash(hasher);
            result.cols.iter().for_each(|col| (&col.name, &col.decltype).hash(hasher));
            result.rows.iter().flat_map(|row| &row.values).for_each(|it| hash_value(it, hasher));
        }
        hasher.finish()
    }
}

fn hash_value(value: &Value, hasher: &mut impl Hasher) {
    discriminant(value).hash(hasher);
    match value {
        Value::None | Value::Null => {}
        Value::Integer { value } => value.hash(hasher),
        Value::Float { value } => value.to_bits().hash(hasher),
        Value::Text { value } => value.hash(hasher),
        Value::Blob { value } => value.hash(hasher),
    }
}

impl Step {
    fn bytes(&self) -> usize {
        let value_bytes = |value: &Value| match value {
            Value::Text { value } => ITEM_BYTES + value.len(),
            Value::Blob { value } => ITEM_BYTES + value.len(),
            _ => ITEM_BYTES,
        };
        match self {
            Self::Script(sql) => ITEM_BYTES + sql.len(),
            Self::Execute(Stmt { sql, args, named_args, .. }) => {
                let named = named_args.iter().map(|arg| arg.name.len() + value_bytes(&arg.value));
                let values: usize = args.iter().map(value_bytes).chain(named).sum();
                ITEM_BYTES + sql.as_ref().map_or(0, String::len) + values
            }
        }
    }
}
