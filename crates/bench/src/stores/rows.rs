//! The rows that a store's sales make: whether they are right, and what it costs to derive them.

use std::collections::{BTreeMap, HashMap};
use std::pin::pin;

use anyhow::Result;
use fencepost_client::{At, Client, Op, Record, Row, Value};
use fencepost_core::{Changes, Commit, CommitId, Lsn, Page, PageNo, VolumeName};
use fencepost_rows::{Reader, Source, Tables};
use futures::TryStreamExt;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use super::Store;
use super::shop::{Basket, Shop};
use crate::ledger;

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

impl Store {
    /// Whether these are exactly the rows of one sale.
    pub fn is_sale(&self, rows: &[Row]) -> bool {
        is_sale(&self.shop, rows)
    }

    /// How many of its sales a new reader turns into rows and JSON in a second of one core.
    pub async fn rows_per_core_s(&self, client: &Client) -> Result<f64> {
        let (volume, last) = (&self.ledger.name, self.ledger.last());
        let start = Lsn(last.0.saturating_sub(TIMED_SALES_MAX).max(1));
        let mut page_count = client.read(volume.as_str(), At::Lsn(start), &[]).await?.0.page_count;
        let (mut feed, mut commits) =
            (ledger::follow(client, &[(volume, start)], false).await?, Vec::new());
        for _ in 0..last.since(start) {
            let event = ledger::next_event(&mut feed).await?;
            let (head, id, changes) =
                (event.head, CommitId::stand_in(0), Changes::Inline(event.writes));
            let page_count_before = std::mem::replace(&mut page_count, head.page_count);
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

fn is_sale(shop: &Shop, rows: &[Row]) -> bool {
    let of = |table, op| rows.iter().filter(move |row| &*row.table == table && row.op() == op);
    let Some(sale) = of("sales", Op::Insert).next() else { return false };
    let [id, receipt] = integers(&sale.after, ["id", "receipt"]);
    let lines = Vec::from_iter(
        of("lines", Op::Insert)
            .map(|row| integers(&row.after, ["sale", "line", "item", "quantity"])),
    );
    let sold = of("stock", Op::Update).map(|row| {
        let [[item, before], [_, after]] =
            [&row.before, &row.after].map(|record| integers(record, ["item", "quantity"]));
        (item, before.wrapping_sub(after))
    });
    let sold = Vec::from_iter(sold);
    let fits = |basket: Basket| {
        let mut totals = BTreeMap::new();
        basket
            .lines
            .iter()
            .for_each(|(item, count)| *totals.entry(item.barcode).or_default() += count);
        let bought =
            (1..).zip(basket.lines).map(|(line, (item, count))| [id, line, item.barcode, count]);
        bought.eq(lines.iter().copied()) && totals.into_iter().eq(sold.iter().copied())
    };
    // A receipt's number is its basket's seed without the last bit.
    let mut baskets = [0, 1].into_iter().map(|bit| shop.basket((receipt as u64) << 1 | bit));
    rows.len() == 1 + lines.len() + sold.len() && baskets.any(fits)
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
    fn a_missing_repeated_or_wrong_row_is_found() {
        let shop = Shop::new(7, 10_000_000);
        let basket =
            (0..).map(|seed| shop.basket(seed)).find(|basket| basket.lines.len() == 1).unwrap();
        let (item, count) = (basket.lines[0].0.barcode, basket.lines[0].1);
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
            record(&[("sale", 9), ("line", 1), ("item", item), ("quantity", count)]),
        );
        let rows = [sale, line, row("stock", stock(50), stock(50 - count))];
        assert!(is_sale(&shop, &rows));
        for at in 0..rows.len() {
            assert!(!is_sale(&shop, &[&rows[..at], &rows[at + 1..]].concat()));
            assert!(!is_sale(&shop, &[&rows[..=at], &rows[at..]].concat()));
        }
        assert!(!is_sale(&shop, &[&rows[..2], &[row("stock", stock(50), stock(40))]].concat()));
    }
}
