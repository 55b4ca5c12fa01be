//! What a store's tills were told, and the check of its final database against that.

use std::collections::BTreeMap;

use fencepost_check::{Rule, Verdict};
use fencepost_core::Lsn;
use serde_json::Value;

use super::shop::Shop;
use super::sql::{Cause, Outcome, Rows, Statement};

/// One sale, by how its last attempt ended.
enum Receipt {
    /// With the id and the prices that the till read.
    Saved {
        read: Vec<i64>,
        lsn: Option<Lsn>,
    },
    Refused,
    Unknown,
}

pub struct Books {
    pub shop: Shop,
    /// By the basket's seed.
    receipts: BTreeMap<u64, Receipt>,
    verdict: Verdict,
}

/// A line as the database holds it: its item, quantity and price.
type Line = [i64; 3];

impl Books {
    pub fn new(shop: Shop) -> Self {
        Self { shop, receipts: BTreeMap::new(), verdict: Verdict::default() }
    }

    /// Notes how an attempt at the sale of a basket ended.
    pub fn file(&mut self, seed: u64, outcome: &Outcome) {
        let receipt = match outcome {
            Ok(done) => Receipt::Saved { read: done.integers(), lsn: done.lsn },
            Err(failure) if failure.cause == Cause::Unknown => Receipt::Unknown,
            Err(failure) => {
                if failure.cause == Cause::Corrupt {
                    self.verdict.report(Rule::Snapshot, format!("a till met: {failure}"));
                }
                Receipt::Refused
            }
        };
        self.receipts.insert(seed, receipt);
    }

    /// What [`Books::check`] needs to know of the final database.
    pub fn questions(&self) -> Vec<Statement> {
        let past = [self.shop.past_sales];
        vec![
            Statement::new("PRAGMA mmap_size = 2147483648", &[]),
            Statement::new("PRAGMA integrity_check", &[]),
            Statement::new("SELECT id, receipt FROM sales WHERE id > ?", &past),
            Statement::new("SELECT sale, item, quantity, price FROM lines WHERE sale > ?", &past),
            Statement::new("SELECT item, quantity FROM stock", &[]),
        ]
    }

    pub fn check(&self, answers: &[Rows]) -> Verdict {
        let [_, integrity, sales, lines, stock] = answers else { panic!("five questions") };
        let mut verdict = self.verdict.clone();
        if *integrity != [[Value::from("ok")]] {
            verdict.report(Rule::Snapshot, format!("integrity_check says {integrity:?}"));
        }
        let mut ids = BTreeMap::new();
        for [id, receipt] in integers(sales) {
            if let Some(first) = ids.insert(receipt, id) {
                verdict.report(Rule::Once, format!("sale {id} repeats sale {first}"));
            }
        }
        let mut lines_by_sale = BTreeMap::<i64, Vec<Line>>::new();
        for [sale, item, quantity, price] in integers(lines) {
            lines_by_sale.entry(sale).or_default().push([item, quantity, price]);
        }
        let left = self.check_sales(&mut ids, &mut lines_by_sale, &mut verdict);
        for id in ids.values().chain(lines_by_sale.keys()) {
            verdict.report(Rule::Whole, format!("no till made sale {id}, or its lines"));
        }
        if !integers(stock).eq(left.into_iter().map(|(item, quantity)| [item, quantity])) {
            verdict.report(Rule::Serializable, "the stock does not balance with the sales");
        }
        verdict
    }

    /// Takes each receipt's sale out of `ids` and `lines`. Gives the stock that should be left.
    fn check_sales(
        &self,
        ids: &mut BTreeMap<i64, i64>,
        lines: &mut BTreeMap<i64, Vec<Line>>,
        verdict: &mut Verdict,
    ) -> BTreeMap<i64, i64> {
        let mut stock: BTreeMap<_, _> =
            self.shop.items().map(|item| (item.barcode, item.stock)).collect();
        let mut lsns = BTreeMap::new();
        for (seed, receipt) in &self.receipts {
            verdict.answers += 1;
            let basket = self.shop.basket(*seed);
            let Some(id) = ids.remove(&basket.receipt) else {
                if let Receipt::Saved { read, .. } = receipt {
                    verdict.report(Rule::Durable, format!("the sale that read {read:?} is gone"));
                }
                continue;
            };
            let bought = basket.lines.iter();
            let expected: Vec<Line> =
                bought.map(|(item, quantity)| [item.barcode, *quantity, item.price]).collect();
            for [item, quantity, _] in &expected {
                *stock.entry(*item).or_default() -= quantity;
            }
            if lines.remove(&id).as_ref() != Some(&expected) {
                verdict.report(Rule::Whole, format!("sale {id} lacks the lines {expected:?}"));
            }
            match receipt {
                Receipt::Saved { read, lsn } => {
                    let prices = expected.iter().map(|[.., price]| price);
                    if !read.iter().eq([&id].into_iter().chain(prices)) {
                        let what = format!("sale {id} of {expected:?} read {read:?}");
                        verdict.report(Rule::Serializable, what);
                    }
                    lsns.extend(lsn.map(|lsn| (id, lsn)));
                }
                Receipt::Refused => verdict.report(Rule::Refused, format!("sale {id} had failed")),
                Receipt::Unknown => {}
            }
        }
        if !lsns.values().is_sorted_by(|one, next| one < next) {
            verdict.report(Rule::Linear, "the sales' ids and their LSNs are in different orders");
        }
        stock
    }
}

/// A value of another type becomes one that no check expects.
fn integers<const N: usize>(rows: &Rows) -> impl Iterator<Item = [i64; N]> {
    rows.iter().map(|row| std::array::from_fn(|column| row[column].as_i64().unwrap_or(i64::MIN)))
}
