//! Keeps this SQLite from working out a shared index's entry for a [rare value](fencepost_dbfile::rare).
//!
//! It does so when it writes or removes a row, and when it fills the index. Such rows are the nodes'.

use std::collections::BTreeMap;

use fencepost_dbfile::changed::{self, Entries, Parents, Side};
use fencepost_dbfile::conversion::Build;
use fencepost_dbfile::{Catalog, catalog::Watched, header};

use super::Database;
use crate::fault::{Fault, Result};
use crate::ffi::Probe;
use crate::statement::Kind;

impl Database {
    /// `parents` knows each page that SQLite has read since it dropped its cache, and learns the draft's.
    pub(super) fn check_values(
        &mut self,
        before: &Catalog,
        after: &Catalog,
        parents: &mut Parents,
    ) -> Result<()> {
        if after.watched.is_empty() {
            return Ok(());
        }
        let Some(first) = self.page(0)? else { return Ok(()) };
        let usable = header::usable_bytes(&first).unwrap_or_default();
        for (page, data) in self.draft.pages().filter_map(|it| Some((it, self.draft.get(it)?))) {
            parents.note(page, data, usable);
        }
        // It copies each index as it is.
        if self.connection.is_running(Kind::Vacuum) && !before.watched.is_empty() {
            return Ok(());
        }
        let touched = parents.leading_to(self.draft.pages());
        let has_new_schema =
            header::number(&first, header::SCHEMA_COOKIE) != self.lens.cookie(&self.shown);
        let probe = Probe::default();
        let is_copy = self.connection.is_idle() || self.connection.is_running(Kind::Vacuum);
        for index @ Watched { root, table_root, risk, is_full_text, .. } in &after.watched {
            let is_written = touched.contains(root);
            let is_refilled = match is_full_text {
                true => self.indexes.has_reindexed && is_written,
                // An index that changes without its table has met `REINDEX`.
                false => {
                    (has_new_schema || self.indexes.has_reindexed || !touched.contains(table_root))
                        && self.draft.get(*root).is_some()
                }
            };
            let is_new = !before.watched.iter().any(|old| old.is(index));
            let is_whole = is_copy || is_new || is_refilled;
            // A copy brings the entries of other builds, and a new index meets their stored values.
            let is_foreign = is_copy || (is_new && risk.is_stored());
            let build: Build<'_> = if is_foreign { None } else { Some(&probe) };

            let mut entries = Entries::default();
            entries.pages.extend(self.indexes.fed_from(*root).filter(|_| is_written));
            let with_fed = (!entries.pages.is_empty())
                .then(|| parents.leading_to(self.draft.pages().chain(entries.pages.clone())));
            let touched = Some(with_fed.as_ref().unwrap_or(&touched)).filter(|_| !is_whole);
            let mut read = |side, page| match side {
                Side::Old => self.stored_page(page),
                Side::New => self.page(page).inspect(|data| {
                    data.iter().filter(|_| is_whole).for_each(|it| parents.note(page, it, usable));
                }),
            };
            // A row that is deleted and inserted again shows only in its entry.
            if !is_whole && !is_full_text {
                changed::find(
                    *root,
                    usable,
                    touched,
                    &Entries::default(),
                    &mut read,
                    |_, entry| {
                        entries.note(entry);
                        None::<()>
                    },
                )?;
            }
            // While a full-text index is left alone, a row may change if it keeps its rare values.
            let mut gained = BTreeMap::<_, i64>::new();
            let found =
                changed::find(*table_root, usable, touched, &entries, read, |side, row| {
                    for (value, bytes) in risk.all_in(row, build) {
                        if is_whole || is_written || !is_full_text {
                            return Some(value);
                        }
                        *gained.entry((value, bytes.to_vec())).or_default() +=
                            if side == Side::New { 1 } else { -1 };
                    }
                    None
                })?;
            let changed =
                gained.iter().find(|(_, count)| **count != 0).map(|((value, _), _)| *value);
            if let Some(value) = found.or(changed) {
                return Err(refusal(index, value, is_copy));
            }
        }
        Ok(())
    }
}

fn refusal(Watched { name, table, .. }: &Watched, value: &str, is_copy: bool) -> Fault {
    let remedy = match is_copy {
        true => "`fencepost import` rebuilds the index",
        false => "write, delete or index such a row with SQL over HTTP, or store a tidier value",
    };
    Fault::refused(format!(
        "a row of table {table:?} holds {value}, on which versions of SQLite differ in the index \
         {name:?}; nothing was saved; {remedy}"
    ))
}
