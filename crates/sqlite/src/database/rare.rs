//! Keeps this SQLite from working out a shared index's entry for a [rare value](fencepost_dbfile::rare).
//!
//! It does so when it writes or removes a row, and when it fills the index. Such rows are the nodes'.

use fencepost_dbfile::changed::{self, Entries, Parents, Side};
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
        let is_exact = |number: &str| probe.reads_exactly(number);
        for index @ Watched { name, table, root, table_root, risk } in &after.watched {
            // An index that changes without its table has met `REINDEX`.
            let may_be_refilled =
                has_new_schema || self.indexes.has_reindexed || !touched.contains(table_root);
            let is_new = self.connection.is_idle()
                || (may_be_refilled && self.draft.get(*root).is_some())
                || !before.watched.iter().any(|old| old.is(index));
            let mut read = |side, page| match side {
                Side::Old => self.stored_page(page),
                Side::New => self.page(page).inspect(|data| {
                    data.iter().filter(|_| is_new).for_each(|it| parents.note(page, it, usable));
                }),
            };
            let touched = Some(&touched).filter(|_| !is_new);
            // A row that is deleted and inserted again shows only in its entry.
            let mut entries = Entries::default();
            if !is_new {
                changed::find(*root, usable, touched, &Entries::default(), &mut read, |entry| {
                    entries.note(entry);
                    None::<()>
                })?;
            }
            if let Some(value) =
                changed::find(*table_root, usable, touched, &entries, read, |row| {
                    risk.first_in(row, &is_exact)
                })?
            {
                return Err(Fault::refused(format!(
                    "a row of table {table:?} holds {value}, on which versions of SQLite differ in \
                     the index {name:?}; nothing was saved; write, delete or index such a row with \
                     SQL over HTTP, or index a plain column"
                )));
            }
        }
        Ok(())
    }
}
