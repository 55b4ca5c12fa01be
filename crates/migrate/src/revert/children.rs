//! Finds the rows that refer to a commit's rows, and reads a table without a fitting index only once.
//!
//! On a busy volume the undo is made again while writers wait. By then, only the children that were
//! found before and the rows that have been written since can refer to the same parents.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use fencepost_client::{Event, Value};

use super::history::{Place, Span};
use super::state::{Link, State};
use super::table::RowId;

/// What a scan for one foreign key has found, by the parents.
type Scan = HashMap<RowId, Family>;

struct Family {
    /// The parent's columns of the key.
    values: Option<Vec<Value>>,
    /// Some may have gone since, or refer to another row.
    children: Vec<RowId>,
    /// Whether it may have more, which were not needed.
    is_cut: bool,
}

#[derive(Default)]
pub struct Children {
    /// The state for which the scans hold, and the version of its schema.
    state: Option<(Place, u32)>,
    /// By the foreign key's place in that schema.
    scans: HashMap<usize, Scan>,
}

impl Children {
    /// Moves on to a later state of the same volume.
    pub fn reach(&mut self, link: &Link, head: &State) -> Result<()> {
        let (mut scans, keys) = (std::mem::take(&mut self.scans), &head.schema.keys);
        let known = self.state.replace((head.place.clone(), head.schema.version));
        let Some((after, _)) = known.filter(|it| it.1 == head.schema.version) else {
            return Ok(());
        };
        let mut written = HashSet::new();
        if after != head.place && !scans.is_empty() {
            let take = |part: Event| {
                written
                    .extend(part.rows.rows.iter().filter(|it| it.after.is_some()).map(RowId::of));
                Ok(())
            };
            let tables = scans.keys().map(|at| &*keys[*at].child.name);
            link.follow(&Span { after, last: head.place.lsn }, tables, take)?;
        }
        for (at, scan) in &mut scans {
            let key = &keys[*at];
            scan.values_mut().for_each(|it| it.children.retain(|it| !written.contains(it)));
            for child in written.iter().filter(|it| it.table == key.child.name) {
                let family = key.parent_of(&head.db, child)?.and_then(|it| scan.get_mut(&it));
                family.into_iter().for_each(|it| it.children.push(child.clone()));
            }
        }
        self.scans = scans;
        Ok(())
    }

    /// Gives `take` the rows that refer to these `parents` by the foreign key with this `place`, each
    /// after its parent, and some perhaps twice. If `take` returns false, it needs no more of that
    /// parent's. `head` must be the state that was reached last.
    pub fn each(
        &mut self,
        head: &State,
        (place, parents): (usize, &[&RowId]),
        mut take: impl FnMut(&RowId, RowId) -> Result<bool>,
    ) -> Result<()> {
        let (db, key) = (&head.db, &head.schema.keys[place]);
        let Some(first) = parents.first() else { return Ok(()) };
        if key.is_indexed(db, first)? {
            return parents
                .iter()
                .try_for_each(|it| key.each_child(db, it, |child| take(it, child)));
        }
        let (scan, mut unknown) = (self.scans.get(&place), Scan::new());
        'parents: for &parent in parents {
            let values = key.parent.select(db, parent, &key.parent_columns)?;
            let family = scan.and_then(|it| it.get(parent)).filter(|it| it.values == values);
            for child in family.iter().flat_map(|it| &it.children) {
                if key.parent_of(db, child)?.as_ref() == Some(parent)
                    && !take(parent, child.clone())?
                {
                    continue 'parents;
                }
            }
            if family.is_none_or(|it| it.is_cut) {
                unknown
                    .insert(parent.clone(), Family { values, children: Vec::new(), is_cut: false });
            }
        }
        let mut open = unknown.len();
        if open > 0 {
            key.each_reference(db, |parent, child| {
                if let Some(family) = unknown.get_mut(&parent).filter(|it| !it.is_cut) {
                    family.children.push(child.clone());
                    family.is_cut = !take(&parent, child)?;
                    open -= usize::from(family.is_cut);
                }
                Ok(open > 0)
            })?;
            self.scans.entry(place).or_default().extend(unknown);
        }
        Ok(())
    }
}
