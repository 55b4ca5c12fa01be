//! The rows in which one table differs before and after a commit.

use std::{cmp::Ordering, ops::Range, sync::Arc};

use fencepost_core::limits::ROW_BYTES_MAX;
use fencepost_core::rows::{Record, Row};
use fencepost_core::{Error, Result};
use rustc_hash::FxHashMap;

use crate::layout::Order;
use crate::marks::Marks;
use crate::pages::{Pages, Side};
use crate::record::{Fields, compare};
use crate::schema::Table;
use crate::walk::{Next, Walk};

/// The memory for the keys of a table whose order is unknown.
const KEYS_BYTES_MAX: usize = 32 << 20;

/// Every key of a new tree, with the step that has inserted it, if that is being noted.
type Keys = FxHashMap<Vec<u8>, Option<usize>>;

/// Which changes one pass through a table gives.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    All,
    Deletes,
    InsertsAndUpdates,
}

/// One pass through a table's old and new tree.
pub struct Diff<'a> {
    old: Tree<'a>,
    new: Tree<'a>,
    marks: &'a Marks,
    pass: Pass,
    /// The steps whose changes it gives. Each takes a row of one tree, or of both.
    steps: Range<usize>,
    next_step: usize,
    /// Whether the same bytes are the same row in both.
    is_same_layout: bool,
    /// The second of two changes that one step has found.
    queued: Option<Row>,
    /// Whether the writer's order is not known.
    infers_order: bool,
    /// Once they have been needed for lack of an order.
    new_keys: Option<Keys>,
}

struct Tree<'a> {
    side: Side,
    table: Option<&'a Table>,
    walk: Walk,
    /// The rowid and the record of the last row taken, to check that they ascend.
    last: Option<(i64, Vec<u8>)>,
}

/// A row with its table's name and its key.
type Taken = (Arc<str>, Record, Record);

/// The passes that give a table's changes. A key is always deleted before it is inserted again.
///
/// A client that is cut off inside a commit drops as many rows as it has had. So every release must
/// give a commit's rows in the same order.
pub async fn passes<'a>(
    pages: &mut Pages<'_>,
    tables: [Option<&'a Table>; 2],
    marks: &'a Marks,
) -> Result<Vec<Diff<'a>>> {
    let whole = |tables| Diff::new(tables, marks);
    let [Some(old), Some(new)] = tables else { return Ok(vec![whole(tables)]) };
    let (order, is_unknown) = (&old.layout.order, matches!(old.layout.order, Order::Unknown(_)));
    let marks = if is_unknown { &Marks::All } else { marks };
    if Arc::ptr_eq(&old.layout, &new.layout) && old.root == new.root && !marks.has(old.root) {
        return Ok(Vec::new());
    } else if !old.layout.sorts_like(&new.layout) {
        return Ok([[Some(old), None], [None, Some(new)]].map(whole).into());
    }
    let infers_order =
        is_unknown || (order.is_doubtful() && !Box::pin(whole(tables).keeps_order(pages)).await?);
    let pass = |pass, steps| Diff { infers_order, pass, steps, marks, ..whole(tables) };
    // An order that is not known may also have changed, which moves keys.
    let first_move = match infers_order {
        true => Box::pin(pass(Pass::All, 0..usize::MAX).first_move(pages)).await?,
        false => (old.layout.has_loose_keys() || new.layout.has_loose_keys()).then_some(0),
    };
    let Some(step) = first_move else { return Ok(vec![pass(Pass::All, 0..usize::MAX)]) };
    let rest = [Pass::Deletes, Pass::InsertsAndUpdates].map(|it| pass(it, step..usize::MAX));
    Ok((step > 0).then(|| pass(Pass::All, 0..step)).into_iter().chain(rest).collect())
}

impl<'a> Diff<'a> {
    fn new([old, new]: [Option<&'a Table>; 2], marks: &'a Marks) -> Self {
        let is_same = |(old, new): (&Table, &Table)| {
            Arc::ptr_eq(&old.layout, &new.layout) || old.layout == new.layout
        };
        let is_same_layout = old.zip(new).is_some_and(is_same);
        let (old, new) = (Tree::new(Side::Old, old), Tree::new(Side::New, new));
        Self {
            old,
            new,
            marks,
            pass: Pass::All,
            steps: 0..usize::MAX,
            next_step: 0,
            is_same_layout,
            queued: None,
            infers_order: false,
            new_keys: None,
        }
    }

    /// Whether the keys that are deleted or inserted come in the order that the statement names. Then
    /// none of them comes twice, whatever the writer's order is.
    async fn keeps_order(mut self, pages: &mut Pages<'_>) -> Result<bool> {
        let layout = &self.new.table.expect("both trees are there").layout;
        let Order::Key(key) = &layout.order else { return Ok(false) };
        let mut last: Option<Vec<u8>> = None;
        while let Some(order) = self.reach_difference(pages).await? {
            let [old, new] = self.take(pages, order).await?;
            if old.zip(new).is_some_and(|((_, old, _), (_, new, _))| old == new) {
                continue;
            }
            let tree = if order.is_le() { &self.old } else { &self.new };
            let (_, record) = tree.last.as_ref().expect("a row has just been taken");
            let before = |last: Vec<u8>| compare(&last, record, key, layout.format.encoding);
            if last.replace(record.clone()).is_some_and(|last| before(last) != Some(Ordering::Less))
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The first step that inserts a key which a later step deletes.
    async fn first_move(mut self, pages: &mut Pages<'_>) -> Result<Option<usize>> {
        let fields = self.new.table.expect("both trees are there").layout.order.fields();
        let mut first = None;
        while let Some(order) = self.reach_difference(pages).await? {
            let step = self.next_step;
            self.take(pages, order).await?;
            let tree = if order.is_le() { &self.old } else { &self.new };
            let key = tree.last.as_ref().and_then(|(_, record)| Fields::prefix(record, fields));
            match (order, self.new_keys.as_mut().zip(key).and_then(|(all, key)| all.get_mut(&key)))
            {
                (Ordering::Greater, Some(inserted)) => *inserted = Some(step),
                (Ordering::Less, Some(inserted)) => {
                    first = first.into_iter().chain(*inserted).min()
                }
                _ => {}
            }
        }
        Ok(first)
    }

    /// The next row of each tree whose row does not sort after the other's.
    async fn take(&mut self, pages: &mut Pages<'_>, order: Ordering) -> Result<[Option<Taken>; 2]> {
        self.next_step += 1;
        let old = if order.is_le() { Some(self.old.take(pages).await?) } else { None };
        let new = if order.is_ge() { Some(self.new.take(pages).await?) } else { None };
        Ok([old, new])
    }

    pub async fn next(&mut self, pages: &mut Pages<'_>) -> Result<Option<Row>> {
        while self.queued.is_none() && self.next_step < self.steps.end {
            let Some(order) = self.reach_difference(pages).await? else { break };
            let [old, new] = self.take(pages, order).await?;
            if self.next_step <= self.steps.start {
                continue;
            }
            let (delete, other) = changes(old, new);
            self.queued = other.filter(|_| self.pass != Pass::Deletes);
            if delete.is_some() && self.pass != Pass::InsertsAndUpdates {
                return Ok(delete);
            }
        }
        Ok(self.queued.take())
    }

    /// Passes what both trees share. Then it says how the old tree's next row sorts against the new
    /// one's, unless both have ended.
    async fn reach_difference(&mut self, pages: &mut Pages<'_>) -> Result<Option<Ordering>> {
        let (old, new) = (&mut self.old.walk, &mut self.new.walk);
        let (marks, is_same_layout) = (self.marks, self.is_same_layout);
        let may_differ = move |page| !is_same_layout || marks.has(page);
        // Pages without a mark are entered in a row only when many are deleted at once.
        let like = move |page| move |sibling: &_| !may_differ(page) || may_differ(*sibling);
        loop {
            if is_same_layout {
                old.pass_same_cells(new, marks);
            }
            match (old.peek(pages)?, new.peek(pages)?) {
                (Next::End, Next::End) => return Ok(None),
                (Next::Page(a), Next::Page(b)) if a == b && !may_differ(a) => {
                    old.advance();
                    new.advance();
                }
                // A page without a mark waits if it can, as the other walk may yet come to it.
                (Next::Page(a), Next::Page(b)) => {
                    if may_differ(a) || !may_differ(b) {
                        old.descend(pages, a, like(a)).await?;
                    }
                    if may_differ(b) || !may_differ(a) {
                        new.descend(pages, b, like(b)).await?;
                    }
                }
                (Next::Page(page), _) => old.descend(pages, page, like(page)).await?,
                (_, Next::Page(page)) => new.descend(pages, page, like(page)).await?,
                (Next::Row, Next::End) => return Ok(Some(Ordering::Less)),
                (Next::End, Next::Row) => return Ok(Some(Ordering::Greater)),
                (Next::Row, Next::Row) => {
                    let (a, b) = (old.cell(pages)?, new.cell(pages)?);
                    if is_same_layout && a == b && !a.overflow.is_some_and(may_differ) {
                        old.advance();
                        new.advance();
                        continue;
                    }
                    let table = self.new.table.expect("it has a row");
                    let (order, fields) = (&table.layout.order, table.layout.order.fields());
                    if *order == Order::Rowid {
                        return Ok(Some(a.rowid.cmp(&b.rowid)));
                    }
                    let a = pages.key(Side::Old, a, fields).await?;
                    let b = pages.key(Side::New, b, fields).await?;
                    let order = match order {
                        Order::Key(key) if !self.infers_order => {
                            compare(&a, &b, key, table.layout.format.encoding)
                        }
                        _ => {
                            Box::pin(infer_order(pages, table, &mut self.new_keys, [&a, &b]))
                                .await?
                        }
                    };
                    return order.map(Some).ok_or_else(|| pages.garbled(Side::New, new.page()));
                }
            }
        }
    }
}

/// Sorts an old row against a new one without their collation. The old row comes first unless the new
/// tree has its key. If the order has changed, a key that has moved is deleted and inserted.
async fn infer_order(
    pages: &mut Pages<'_>,
    table: &Table,
    new_keys: &mut Option<Keys>,
    records: [&[u8]; 2],
) -> Result<Option<Ordering>> {
    let fields = table.layout.order.fields();
    let [Some(old), Some(new)] = records.map(|record| Fields::prefix(record, fields)) else {
        return Ok(None);
    };
    if old == new {
        return Ok(Some(Ordering::Equal));
    }
    let keys = match new_keys {
        Some(keys) => keys,
        None => new_keys.insert(all_keys(pages, table).await?),
    };
    Ok(Some(if keys.contains_key(&old) { Ordering::Greater } else { Ordering::Less }))
}

async fn all_keys(pages: &mut Pages<'_>, table: &Table) -> Result<Keys> {
    let (mut walk, mut keys, mut bytes) =
        (Walk::new(Side::New, Some(table.root), false), Keys::default(), 0);
    let fields = table.layout.order.fields();
    while walk.reach_row(pages, drop).await? {
        let record = pages.key(Side::New, walk.cell(pages)?, fields).await?;
        let key =
            Fields::prefix(&record, fields).ok_or_else(|| pages.garbled(Side::New, walk.page()))?;
        bytes += 2 * size_of_val(&key) + key.len();
        if bytes > KEYS_BYTES_MAX {
            return Err(Error::TooLarge(format!(
                "table {:?} is WITHOUT ROWID, is sorted by an application's own collation, and has too \
                 many rows to be followed without it; name the other tables",
                table.name
            )));
        }
        keys.insert(key, None);
        walk.advance();
    }
    Ok(keys)
}

/// The delete, and the insert or update, that lead from one row to another in the same place.
fn changes(old: Option<Taken>, new: Option<Taken>) -> (Option<Row>, Option<Row>) {
    match (old, new) {
        (Some((_, old_key, before)), Some((table, key, after))) if old_key == key => {
            let is_same = before.values == after.values
                && before.iter().zip(after.iter()).all(|((a, _), (b, _))| a == b);
            (
                None,
                (!is_same).then_some(Row { table, key, before: Some(before), after: Some(after) }),
            )
        }
        (old, new) => (
            old.map(|(table, key, before)| Row { table, key, before: Some(before), after: None }),
            new.map(|(table, key, after)| Row { table, key, before: None, after: Some(after) }),
        ),
    }
}

impl<'a> Tree<'a> {
    fn new(side: Side, table: Option<&'a Table>) -> Self {
        let has_rowids = table.is_some_and(|table| table.layout.order == Order::Rowid);
        Self {
            side,
            table,
            walk: Walk::new(side, table.map(|table| table.root), has_rowids),
            last: None,
        }
    }

    /// Decodes the next row, and passes it.
    async fn take(&mut self, pages: &mut Pages<'_>) -> Result<Taken> {
        let Table { name, layout, .. } = self.table.expect("it has a row");
        let cell = self.walk.cell(pages)?;
        let overflow_pages = (cell.size - cell.local.len()) / layout.format.usable;
        if cell.size > ROW_BYTES_MAX && overflow_pages < pages.count(self.side) as usize {
            return Err(Error::TooLarge(format!(
                "at LSN {}, a row of table {name:?} has {} bytes, and a feed takes {ROW_BYTES_MAX} at \
                 most; name the other tables, or follow on from a later LSN",
                pages.lsn(self.side),
                cell.size
            )));
        }
        self.walk.meet(pages, overflow_pages)?;
        let cell = self.walk.cell(pages)?;
        let record = pages.record(self.side, cell).await?;
        let ascends = self.last.as_ref().is_none_or(|(rowid, last)| match &layout.order {
            Order::Key(key) if !layout.order.is_doubtful() => {
                compare(last, &record, key, layout.format.encoding) == Some(Ordering::Less)
            }
            Order::Rowid => *rowid < cell.rowid,
            Order::Key(_) | Order::Unknown(_) => true,
        });
        let decoded = layout.decode(cell.rowid, &record).filter(|_| ascends);
        let (key, values) = decoded.ok_or_else(|| pages.garbled(self.side, self.walk.page()))?;
        let last = self.last.get_or_insert_default();
        last.0 = cell.rowid;
        if layout.order != Order::Rowid {
            record[..].clone_into(&mut last.1);
        }
        self.walk.advance();
        Ok((name.clone(), key, values))
    }
}
