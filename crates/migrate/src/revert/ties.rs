//! Which of a commit's rows belong together. That follows from the commit alone.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use fencepost_client::{Op, Value};

use super::change::{Change, Changes, Past};
use super::references::has_changed;
use super::table::{RowId, Values};

/// A reference that undoing a change brings back.
pub struct Reference {
    /// The change's place.
    pub child: usize,
    /// The foreign key's place in the schema of that time.
    pub key: usize,
    pub parent: RowId,
}

pub struct Ties {
    pub references: Vec<Reference>,
    /// Deleted and inserted rows that may be the same rows with new keys. Each group goes back whole or
    /// not at all, or a voucher that has been redeemed under its new code would be back under its old.
    pub twins: Vec<Vec<usize>>,
    /// By a deleted row's place, its hidden rowid.
    pub rowids: HashMap<usize, Value>,
}

/// What a row keeps when its key changes.
#[derive(PartialEq, Eq, Hash)]
enum Sign {
    Rowid,
    /// The values of the table's other key with this place.
    OtherKey(usize),
    /// One of the other values, if no third row has it.
    Column(usize),
    /// All values but the key's.
    Rest,
}

impl Ties {
    pub fn new(changes: &Changes, past: &Past) -> Result<Self> {
        let (mut references, mut rowids) = (Vec::new(), HashMap::new());
        let (mut signs, mut rests) = (Vec::new(), Vec::new());
        for (at, change) in changes.all.iter().enumerate() {
            let Change { table, id, before, after, .. } = change;
            for (number, key) in past.before.schema.keys.iter().enumerate() {
                if before.is_some()
                    && key.child.name == table.name
                    && has_changed(change, past, &key.child_columns)?
                    && let Some(parent) = key.parent_of(&past.before.db, id)?
                {
                    references.push(Reference { child: at, key: number, parent });
                }
            }
            let (values, state) = match (before, after) {
                (Some(values), None) => (values, &past.before),
                (None, Some(values)) => (values, &past.after),
                _ => continue,
            };
            if let Some(name) = table.hidden_rowid
                && let Some(rowid) = table.select(&state.db, id, &[name])?
            {
                rowids.extend(before.as_ref().map(|_| (at, rowid[0].clone())));
                signs.push((at, Sign::Rowid, rowid));
            }
            for (number, places) in table.other_keys.iter().enumerate() {
                let key = Vec::from_iter(places.iter().map(|at| values[*at].clone()));
                signs.extend((!key.contains(&Value::Null)).then_some((
                    at,
                    Sign::OtherKey(number),
                    key,
                )));
            }
            let rest =
                table.columns.iter().zip(values).filter(|(name, _)| !table.key.contains(name));
            rests.push((at, Sign::Rest, rest.map(|(_, value)| value.clone()).collect()));
        }
        let mut twins = groups(changes, signs);
        let paired = HashSet::<usize>::from_iter(twins.iter().flatten().copied());
        let columns = rests.iter().flat_map(|(at, _, rest): &(_, _, Vec<Value>)| {
            let values = rest.iter().enumerate().filter(|(_, value)| **value != Value::Null);
            values.map(|(place, value)| (*at, Sign::Column(place), vec![value.clone()]))
        });
        twins.extend(groups(changes, columns.collect()).into_iter().filter(|it| it.len() == 2));
        // Many rows may have the same rest, so it counts only where no surer sign does.
        rests.retain(|(at, ..)| !paired.contains(at));
        twins.extend(groups(changes, rests));
        Ok(Self { references, twins, rowids })
    }
}

/// The changes of one table that have the same sign, if they include a delete and an insert.
fn groups(changes: &Changes, signs: Vec<(usize, Sign, Vec<Value>)>) -> Vec<Vec<usize>> {
    let mut groups = HashMap::<_, Vec<usize>>::new();
    for (at, sign, values) in signs {
        groups.entry((&changes.all[at].table.name, sign, Values(values))).or_default().push(at);
    }
    let has = |group: &[usize], op| group.iter().any(|at| changes.all[*at].op() == op);
    groups.into_values().filter(|it| has(it, Op::Insert) && has(it, Op::Delete)).collect()
}
