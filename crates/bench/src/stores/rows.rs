//! The rows that a store's sales make: whether they are right, and what it costs to derive them.

use std::collections::{BTreeMap, BTreeSet, HashMap, btree_map::Entry};
use std::hash::{Hash, Hasher};
use std::{mem::discriminant, pin::pin};

use anyhow::Result;
use fencepost_check::Rule;
use fencepost_client::{At, Client, Event, Op, Record, Row, Value};
use fencepost_core::{Changes, Commit, CommitId, Lsn, Page, PageNo, VolumeName};
use fencepost_rows::{Reader, Source, Tables};
use futures::TryStreamExt;
use parking_lot::Mutex;
use rustc_hash::FxHasher;
use rustix::time::{ClockId, clock_gettime};

use super::Store;
use super::shop::{Basket, Shop};
use crate::ledger::{self, Wanted};

/// The sales that are decoded for a measurement.
const TIMED_SALES_MAX: u64 = 20_000;

type Read = (Lsn, Vec<PageNo>);

/// Reads pages through a client once, and then from memory.
struct Remembered<'a> {
    client: &'a Client,
    volume: &'a VolumeName,
    reads: Mutex<HashMap<Read, Vec<Page>>>,
}

#[async_trait::async_trait]
impl Source for Remembered<'_> {
    async fn read(&self, lsn: Lsn, pages: &[PageNo]) -> fencepost_core::Result<Vec<Page>> {
        let key = (lsn, pages.to_vec());
        if let Some(read) = self.reads.lock().get(&key) {
            return Ok(read.clone());
        }
        let mut read = Vec::new();
        for chunk in pages.chunks(fencepost_core::limits::READ_PAGES_MAX) {
            let answer = self.client.read(self.volume.as_str(), At::Lsn(lsn), chunk).await;
            read.extend(answer.map_err(|error| error.into_kind())?.1);
        }
        Ok(self.reads.lock().entry(key).or_insert(read).clone())
    }
}

/// For each LSN, the rows that its first subscriber got.
#[derive(Default)]
pub struct Deliveries {
    all: BTreeMap<Lsn, Delivery>,
    /// Feeds are in order, so a sale comes after the updates whose prices it has.
    price_updates: Vec<Lsn>,
}

struct Delivery {
    digest: u64,
    /// The sale's id and receipt. A price update has none.
    sale: Option<[i64; 2]>,
}

impl Deliveries {
    /// The first rows for an LSN must be exactly those of one sale or of a price update, and all
    /// later ones the same.
    fn accept(&mut self, shop: &Shop, lsn: Lsn, rows: &[Row], digest: u64) -> bool {
        match self.all.entry(lsn) {
            Entry::Occupied(first) => first.get().digest == digest,
            Entry::Vacant(place) => {
                let updates = self.price_updates.iter().filter(|update| **update < lsn).count();
                let sale = sale_of(shop, rows, updates);
                if sale.is_none() {
                    if !is_price_update(shop, rows, updates) {
                        return false;
                    }
                    self.price_updates.push(lsn);
                }
                place.insert(Delivery { digest, sale });
                true
            }
        }
    }

    /// The id and the receipt in the rows of each LSN.
    pub fn sales(&self) -> BTreeMap<Lsn, [i64; 2]> {
        self.all.iter().filter_map(|(lsn, delivery)| Some((*lsn, delivery.sale?))).collect()
    }
}

/// A hash of every name and value.
fn digest(rows: &[Row]) -> u64 {
    let mut hasher = FxHasher::default();
    for Row { table, key, before, after } in rows {
        table.hash(&mut hasher);
        for record in [Some(key), before.as_ref(), after.as_ref()] {
            record.map(|record| record.values.len()).hash(&mut hasher);
            for (column, value) in record.iter().flat_map(|record| record.iter()) {
                (column, discriminant(value)).hash(&mut hasher);
                match value {
                    Value::Null => {}
                    Value::Integer(integer) => integer.hash(&mut hasher),
                    Value::Real(real) => real.to_bits().hash(&mut hasher),
                    Value::Text(text) => text.hash(&mut hasher),
                    Value::Blob(bytes) | Value::InvalidText(bytes) => bytes.hash(&mut hasher),
                }
            }
        }
    }
    hasher.finish()
}

impl Store {
    /// Checks the rows that a subscriber got. The audit then checks that they are this LSN's.
    pub fn check_rows(&self, event: &Event) {
        let (lsn, rows) = (event.head.lsn, &event.rows.rows);
        let digest = digest(rows);
        if !self.deliveries.lock().accept(&self.shop, lsn, rows, digest) {
            self.books
                .lock()
                .report(Rule::Feed, format!("the rows of LSN {lsn} are not its sale's"));
        }
    }

    /// How many of its sales a new reader turns into rows and JSON in a second of one core.
    pub async fn rows_per_core_s(&self, client: &Client) -> Result<f64> {
        let (volume, last) = (&self.ledger.name, self.ledger.last());
        let start = Lsn(last.0.saturating_sub(TIMED_SALES_MAX).max(1));
        let mut state = client.read(volume.as_str(), At::Lsn(start), &[]).await?.0;
        let (mut feed, mut commits) =
            (ledger::follow(client, &[(volume, start)], Wanted::Bytes).await?, Vec::new());
        for _ in 0..last.since(start) {
            let event = ledger::next_event(&mut feed).await?;
            let (head, id, changes) =
                (event.head, CommitId::stand_in(0), Changes::of(event.writes)?);
            // The volume's own checksums cover shifts, which the feed has made plain.
            let head = state.next(changes.content(), head.page_count, head.deleted, head.time);
            let page_count_before = std::mem::replace(&mut state, head).page_count;
            commits.push(
                Commit {
                    head,
                    page_count_before,
                    id,
                    digest: 0,
                    attributes: fencepost_core::Attributes::with_note(event.note),
                    changes,
                }
                .into(),
            );
        }
        let source = Remembered { client, volume, reads: Mutex::default() };
        decode(&source, &commits).await?;
        // The same reads now come from memory, so this never leaves the thread.
        let cpu = || std::time::Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
        let began = cpu()?;
        decode(&source, &commits).await?;
        Ok(commits.len() as f64 / (cpu()? - began).as_secs_f64())
    }
}

async fn decode(source: &dyn Source, commits: &[std::sync::Arc<Commit>]) -> Result<()> {
    let mut reader = Reader::new(Tables::default());
    for (number, commit) in commits.iter().enumerate() {
        if number % 256 == 1 {
            reader.read_ahead(source, &commits[number..commits.len().min(number + 256)]).await?;
        }
        let mut parts = pin!(reader.rows(source, commit));
        while let Some((part, _)) = parts.try_next().await? {
            std::hint::black_box(serde_json::to_string(&part.rows)?);
        }
    }
    Ok(())
}

/// The id and the receipt of the sale that makes exactly these rows.
fn sale_of(shop: &Shop, rows: &[Row], price_updates: usize) -> Option<[i64; 2]> {
    let of = |table, op| rows_of(rows, table, op);
    let [id, receipt] = integers(&of("sales", Op::Insert).next()?.after, ["id", "receipt"]);
    let lines = Vec::from_iter(
        of("lines", Op::Insert)
            .map(|row| integers(&row.after, ["sale", "line", "item", "quantity", "price"])),
    );
    let sold = of("stock", Op::Update).map(|row| {
        let [[item, before], [_, after]] =
            [&row.before, &row.after].map(|record| integers(record, ["item", "quantity"]));
        (item, before.wrapping_sub(after))
    });
    let sold = Vec::from_iter(sold);
    let fits = |seed| {
        let (basket, mut totals) = (shop.basket(seed), BTreeMap::new());
        for (item, count) in &basket.lines {
            *totals.entry(item.barcode).or_default() += count;
        }
        let bought = (1..).zip(basket.lines);
        let bought = bought.map(|(line, (item, count))| {
            [id, line, item.barcode, count, item.price_after(price_updates)]
        });
        bought.eq(lines.iter().copied()) && totals.into_iter().eq(sold.iter().copied())
    };
    let has_no_others = rows.len() == 1 + lines.len() + sold.len();
    (has_no_others && Basket::seeds(receipt).into_iter().any(fits)).then_some([id, receipt])
}

/// Whether these are exactly the rows of the price update that follows so many others.
fn is_price_update(shop: &Shop, rows: &[Row], earlier: usize) -> bool {
    let changed = rows_of(rows, "items", Op::Update)
        .map(|row| [&row.before, &row.after].map(|record| integers(record, ["barcode", "price"])));
    let expected = BTreeSet::from_iter(shop.repriced_items().map(|item| {
        [earlier, earlier + 1].map(|updates| [item.barcode, item.price_after(updates)])
    }));
    let notes = rows_of(rows, "price_updates", Op::Insert).count();
    notes == 1 && rows.len() == 1 + expected.len() && changed.eq(expected)
}

fn rows_of<'a>(rows: &'a [Row], table: &'a str, op: Op) -> impl Iterator<Item = &'a Row> {
    rows.iter().filter(move |row| &*row.table == table && row.op() == op)
}

/// A value of another type becomes one that no check expects.
fn integers<const N: usize>(record: &Option<Record>, columns: [&str; N]) -> [i64; N] {
    let value = |column| record.as_ref()?.get(column).and_then(Value::as_integer);
    columns.map(|column| value(column).unwrap_or(i64::MIN))
}

#[cfg(test)]
mod tests {
    use fencepost_client::Column;

    use super::*;

    fn record(values: &[(&str, i64)]) -> Option<Record> {
        let column = |(name, _): &(&str, i64)| Column {
            name: name.to_string(),
            declared_type: String::new(),
        };
        let columns = values.iter().map(column).collect();
        Some(Record {
            columns,
            values: values.iter().map(|(_, value)| Value::Integer(*value)).collect(),
        })
    }

    #[test]
    fn a_price_update_has_each_of_its_prices_and_comes_once() {
        let mut shop = Shop::new(7, 100_000);
        shop.repriced = 3;
        let row = |table: &str, before, after| Row {
            table: table.into(),
            key: record(&[]).unwrap(),
            before,
            after,
        };
        let mut items = Vec::from_iter(shop.repriced_items());
        items.sort_by_key(|item| item.barcode);
        let rises = items.iter().map(|item| {
            let at = |updates| {
                record(&[("barcode", item.barcode), ("price", item.price_after(updates))])
            };
            row("items", at(0), at(1))
        });
        let rows = Vec::from_iter(rises.chain([row("price_updates", None, record(&[]))]));
        let mut deliveries = Deliveries::default();
        let mut accepts =
            |lsn, rows: &[Row]| deliveries.accept(&shop, Lsn(lsn), rows, digest(rows));
        assert!(!accepts(2, &rows[1..]) && !accepts(2, &rows[..3]));
        assert!(accepts(2, &rows) && accepts(2, &rows) && !accepts(3, &rows));
    }

    #[test]
    fn a_missing_repeated_or_wrong_row_is_found() {
        let shop = Shop::new(7, 10_000_000);
        let basket =
            (0..).map(|seed| shop.basket(seed)).find(|basket| basket.lines.len() == 1).unwrap();
        let (item, count) = (basket.lines[0].0.barcode, basket.lines[0].1);
        let price = basket.lines[0].0.price_after(0);
        let row = |table: &str, before, after| Row {
            table: table.into(),
            key: record(&[]).unwrap(),
            before,
            after,
        };
        let stock = |left| record(&[("item", item), ("quantity", left)]);
        let sale = row("sales", None, record(&[("id", 9), ("receipt", basket.receipt)]));
        let line = row(
            "lines",
            None,
            record(&[
                ("sale", 9),
                ("line", 1),
                ("item", item),
                ("quantity", count),
                ("price", price),
            ]),
        );
        let rows = [sale, line, row("stock", stock(50), stock(50 - count))];
        let mut others = vec![[&rows[..2], &[row("stock", stock(50), stock(40))]].concat()];
        for at in 0..rows.len() {
            others.push([&rows[..at], &rows[at + 1..]].concat());
            others.push([&rows[..=at], &rows[at..]].concat());
        }
        let mut deliveries = Deliveries::default();
        let mut accepts = |rows: &[Row]| deliveries.accept(&shop, Lsn(2), rows, digest(rows));
        assert!(!others.iter().any(|rows| accepts(rows)) && accepts(&rows));
        // These could be the sale's, but the first subscriber got others.
        others.push([&rows[..2], &[row("stock", stock(60), stock(60 - count))]].concat());
        assert!(!others.iter().any(|rows| accepts(rows)) && accepts(&rows));
    }
}
