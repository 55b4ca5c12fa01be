//! Reads one volume's commits as rows.

use std::{mem, pin::pin, sync::Arc};

use async_stream::try_stream;
use fencepost_core::rows::{Origin, Rows};
use fencepost_core::{Attributes, Changes, Commit, Error, Head, PAGE_BYTES, Result};
use fencepost_dbfile::header::{CHANGE_COUNTER, number};
use futures::{FutureExt, Stream, StreamExt};

use crate::marks::{Hints, Marks};
use crate::pages::{Cache, Pages, Side, Source, fill};
use crate::survey::{SURVEYED_SHARE, survey};
use crate::{alteration, diff::passes, overflow, schema::Schema};

/// A part ends with the row that takes it past this size.
const PART_BYTES: usize = 256 << 10;
/// Work is brief until the reader has [paused](Pages::pace) this often.
const BRIEF_PAUSES: usize = 3;

/// The tables whose rows are wanted. The default is all but SQLite's own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tables {
    names: Arc<[String]>,
    restates: bool,
}

impl Tables {
    /// Only these, in any letter case. With no name, all of them.
    pub fn named(names: &[String]) -> Self {
        let mut names = Vec::from_iter(
            names.iter().filter(|name| !name.is_empty()).map(|name| name.to_ascii_lowercase()),
        );
        names.sort_unstable();
        names.dedup();
        Self { names: names.into(), restates: false }
    }

    /// With `restates`, every row comes again when its table is altered, unless it only gains NULLs.
    #[must_use]
    pub fn restating(self, restates: bool) -> Self {
        Self { restates, ..self }
    }

    /// The memory that the names take.
    pub fn weight_bytes(&self) -> usize {
        self.names.iter().map(|name| 2 * size_of::<String>() + name.len()).sum()
    }

    /// In small letters, and sorted.
    pub fn names(&self) -> &[String] {
        &self.names
    }

    /// Whether no table is named.
    pub fn are_all(&self) -> bool {
        self.names.is_empty()
    }

    /// Whether the default has each of them.
    pub fn are_ordinary(&self) -> bool {
        self.names.iter().all(|name| Self::default().contains(name))
    }

    /// Whether the table is wanted.
    pub fn contains(&self, name: &str) -> bool {
        let name = name.to_ascii_lowercase();
        if self.names.is_empty() {
            !name.starts_with("sqlite_")
        } else {
            self.names.binary_search(&name).is_ok()
        }
    }
}

/// A stand-in for a commit, whose rows are all that the volume has in the state `head`.
pub fn snapshot(head: Head) -> Commit {
    Commit {
        head,
        page_count_before: 0,
        id: Origin::Snapshot.as_str().parse().expect("a word is an id"),
        digest: 0,
        attributes: Attributes::default().and_origin(Some(Origin::Snapshot)),
        changes: Changes::default(),
    }
}

/// It takes any commit of its volume. For the one after the last, it needs few pages or none.
pub struct Reader {
    tables: Tables,
    /// After the last commit that was read to its end.
    state: Option<State>,
    hints: Hints,
    /// The last schema that it has read, of any state.
    parsed: Arc<Schema>,
}

#[derive(Default)]
struct State {
    head: Head,
    cache: Cache,
    /// `None` until it is read.
    schema: Option<Arc<Schema>>,
    /// Whether the commit that led here left the schema alone.
    has_same_schema: bool,
}

impl Reader {
    /// A reader that knows nothing yet.
    pub fn new(tables: Tables) -> Self {
        Self { tables, state: None, hints: Hints::default(), parsed: Arc::default() }
    }

    /// A reader for another volume. It need not parse those of its tables that this one has.
    pub fn for_another(&self) -> Self {
        Self { parsed: self.parsed.clone(), ..Self::new(self.tables.clone()) }
    }

    /// Roughly the memory that it holds between commits.
    pub fn weight_bytes(&self) -> usize {
        let weigh = |State { cache, .. }: &State| {
            cache.images.len() * PAGE_BYTES + cache.outside.weight_bytes()
        };
        self.hints.weight_bytes() + 8 * self.parsed.bytes + self.state.as_ref().map_or(0, weigh)
    }

    /// Whether the last commit that it has read is the one before this.
    pub fn is_before(&self, commit: &Commit) -> bool {
        self.state.as_ref().is_some_and(|state| commit.follows(&state.head))
    }

    /// Whether the last commit was read to its end, and left the schema alone. A reader of fewer
    /// tables would then give just those of its rows that are its tables'.
    pub fn has_same_schema(&self) -> bool {
        self.state.as_ref().is_some_and(|state| state.has_same_schema)
    }

    /// For a reader that skips a commit, after which its pages are of no use.
    pub fn forget_pages(&mut self) {
        self.state = None;
    }

    /// Has SQLite parse the tables of a state, so that commits which keep them need not wait for it.
    pub async fn parse_tables(&mut self, source: &dyn Source, state: Head) -> Result<()> {
        let (commit, none) = (snapshot(state), Arc::default());
        let mut pages = Pages::new(source, &commit, Cache::default());
        self.parsed =
            Schema::read(&mut pages, Side::New, &self.tables, &none, &self.parsed).await?;
        Ok(())
    }

    /// A commit's rows, if they are one part, leave the schema alone, and take little work and no wait.
    pub fn brief_rows(&mut self, source: &dyn Source, commit: &Commit) -> Option<Rows> {
        let (rows, is_last) = {
            let mut parts = pin!(self.rows(source, commit));
            (0..=BRIEF_PAUSES).find_map(|_| parts.next().now_or_never())??.ok()?
        };
        (is_last && self.has_same_schema()).then_some(rows)
    }

    /// Reads at once the pages that the next commits write, so that each need not wait for its own.
    pub async fn read_ahead(&mut self, source: &dyn Source, commits: &[Arc<Commit>]) -> Result<()> {
        let [next, .., last] = commits else { return Ok(()) };
        let Some(state) = self.state.as_mut().filter(|state| next.follows(&state.head)) else {
            return Ok(());
        };
        if last.lsn() <= state.cache.images.suffice_through {
            return Ok(());
        }
        let mut lacking = state.cache.lacking(commits, state.head.page_count);
        if lacking.is_empty() {
            state.cache.images.suffice_through = last.lsn();
        }
        // A survey is due once reading ahead has cost as much. It is made once.
        let share = state.head.page_count as usize / SURVEYED_SHARE;
        let was_due = state.cache.pages_read_ahead > share;
        state.cache.pages_read_ahead += lacking.len();
        let is_due = !was_due && state.cache.pages_read_ahead > share;
        if let Some(schema) = state.schema.as_ref().filter(|_| is_due) {
            let outside = survey(source, state.head, schema).await?;
            outside.into_iter().for_each(|page| _ = state.cache.outside.insert(page));
            lacking = state.cache.lacking(commits, state.head.page_count);
        }
        fill(&mut state.cache.images, source, state.head.lsn, lacking).await.map(drop)
    }

    /// A commit's rows, in parts of bounded size. Each comes with whether it is the last.
    ///
    /// The parts depend on nothing but the two states and the tables wanted.
    pub fn rows<'a>(
        &'a mut self,
        source: &'a dyn Source,
        commit: &'a Commit,
    ) -> impl Stream<Item = Result<(Rows, bool)>> + Send + 'a {
        try_stream! {
            let state = self.state.take().filter(|state| commit.follows(&state.head));
            let State { cache, schema, .. } = state.unwrap_or_default();
            let mut pages = Pages::new(source, commit, cache);
            let old = match schema {
                Some(schema) => schema,
                None => old_schema(&mut pages, &self.tables, &self.parsed).await?,
            };
            pages.formats[Side::Old as usize] = old.format;
            let new = Schema::read(&mut pages, Side::New, &self.tables, &old, &old).await?;
            self.parsed = new.clone();
            let (altered, schema) = match Arc::ptr_eq(&old, &new) {
                true => Default::default(),
                false => alteration::compare(&old, &new, &pages, self.tables.restates),
            };
            let same = new.tables.values().filter(|_| altered.is_empty()).map(|table| [Some(table); 2]);
            let pairs = altered.iter().map(|pair| pair.each_ref().map(Option::as_ref)).chain(same);
            // The schema itself shows this, whoever the writer was. A new table rewrites no row.
            let migrates = !commit.head.deleted
                && (schema.iter().any(|table| table.before.is_some())
                    || (!schema.is_empty() && alteration::brings_a_table(&old, &new, &pages)));
            let origin = origin(&mut pages, commit).await?.or(migrates.then_some(Origin::Migration));
            let (mut part, mut bytes) = (Rows { origin, schema, rows: Vec::new() }, 0);
            let marks = Marks::find(&mut pages, &old, &mut self.hints).await?;
            let mut diffs = Vec::new();
            for tables in Vec::from_iter(pairs) {
                diffs.extend(passes(&mut pages, tables, &marks).await?);
            }
            for mut diff in diffs {
                while let Some(row) = diff.next(&mut pages).await? {
                    if bytes >= PART_BYTES {
                        bytes = 0;
                        yield (mem::replace(&mut part, Rows { origin, ..Rows::default() }), false);
                    }
                    bytes += row.weight_bytes();
                    part.rows.push(row);
                }
            }
            overflow::follow(&mut pages, &mut self.hints.parents).await?;
            let has_same_schema = Arc::ptr_eq(&old, &new);
            self.state = Some(State { head: commit.head, cache: pages.finish(), schema: Some(new.clone()), has_same_schema });
            yield (part, true);
        }
    }
}

/// Divides the rows of a commit that leaves the schema alone as [`Reader::rows`] does.
pub fn into_parts(Rows { origin, rows, .. }: Rows) -> impl Iterator<Item = (Rows, bool)> {
    let mut rest = Some(rows.into_iter());
    std::iter::from_fn(move || {
        let (mut part, mut bytes) = (Rows { origin, ..Rows::default() }, 0);
        let rows = rest.as_mut()?;
        while bytes < PART_BYTES
            && let Some(row) = rows.next()
        {
            bytes += row.weight_bytes();
            part.rows.push(row);
        }
        Some((part, rest.take_if(|rows| rows.len() == 0).is_some()))
    })
}

async fn old_schema(
    pages: &mut Pages<'_>,
    tables: &Tables,
    parsed: &Schema,
) -> Result<Arc<Schema>> {
    match Schema::read(pages, Side::Old, tables, &Arc::default(), parsed).await {
        // What was no database had no rows.
        Err(Error::NotADatabase(_)) => Ok(Arc::default()),
        schema => schema,
    }
}

/// An import of formats 1 and 2 wrote every page whole, but for zeros past the old end.
fn may_import(commit: &Commit) -> bool {
    let kept = commit.page_count_before.min(commit.head.page_count);
    let pages = commit.changes.pages();
    (0..kept).all(|page| pages.contains(page))
        && commit.changes.inline().all(|write| write.is_whole())
}

/// What the commit records. Those of formats 1 and 2 record nothing, so theirs is inferred.
async fn origin(pages: &mut Pages<'_>, commit: &Commit) -> Result<Option<Origin>> {
    if commit.attributes.is_snapshot() {
        return Ok(Some(Origin::Snapshot));
    }
    if commit.attributes.has_origin() {
        return Ok(commit.attributes.origin());
    }
    let by_note = commit.origin_by_note().filter(|it| *it != Origin::Import || may_import(commit));
    if by_note.is_some() || !commit.replaces_every_page() {
        return Ok(by_note);
    }
    // A transaction, such as `VACUUM`, adds one to the header's count of changes.
    let before = match commit.page_count_before {
        0 => 0,
        _ => number(&pages.get(Side::Old, 0).await?, CHANGE_COUNTER),
    };
    let after = number(&pages.get(Side::New, 0).await?, CHANGE_COUNTER);
    Ok((after != before.wrapping_add(1)).then_some(Origin::Import))
}
