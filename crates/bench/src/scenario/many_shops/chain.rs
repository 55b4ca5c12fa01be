//! The shops, and all that their tills and their consumer were told.

use std::{ops::Range, sync::Arc};

use anyhow::Result;
use bytes::Bytes;
use fencepost_check::{Rule, Verdict};
use fencepost_client::{Client, Commit};
use fencepost_core::{Lsn, PAGE_BYTES, Write, changed_bytes, zero_page};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio_util::task::AbortOnDropHandle;

use crate::clock::{self, Micros};
use crate::latencies::{Latencies, NEVER};
use crate::ledger::persist;

pub const PREFIX: &str = "bench-shop-";
pub const ITEMS: i64 = 20;
const OPENING_STOCK: i64 = 1_000_000;
const OPENINGS_AT_ONCE: usize = 4096;

pub struct Chain {
    pub shops: usize,
    /// Each shop's first commit.
    pub opening: Vec<Write>,
    books: Mutex<Books>,
}

struct Books {
    /// By their ids, which are in the order in which they were due.
    sales: Vec<Sale>,
    /// All before this have failed or have reached the consumer.
    settled: usize,
    /// By shop.
    acknowledged: Vec<Lsn>,
    verdict: Verdict,
}

struct Sale {
    shop: usize,
    item: i64,
    due: Micros,
    answer: Option<(Micros, Answer)>,
    delivered: Option<Sold>,
}

/// What a sale came to.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sold {
    pub lsn: Lsn,
    /// Of its item.
    pub stock: i64,
}

#[derive(Clone, Copy, Debug)]
pub enum Answer {
    Saved(Sold),
    Refused,
    Unknown,
}

impl Chain {
    pub fn new(shops: usize) -> Result<Arc<Self>> {
        let file = tempfile::NamedTempFile::new()?;
        rusqlite::Connection::open(file.path())?.execute_batch(&format!(
            "PRAGMA page_size = {PAGE_BYTES};
             CREATE TABLE stock(item INTEGER PRIMARY KEY, count INTEGER NOT NULL);
             CREATE TABLE sales(id INTEGER PRIMARY KEY, item INTEGER NOT NULL);
             WITH RECURSIVE items(item) AS (SELECT 0 UNION SELECT item + 1 FROM items LIMIT {ITEMS})
             INSERT INTO stock SELECT item, {OPENING_STOCK} FROM items"
        ))?;
        let bytes = std::fs::read(file.path())?;
        let pages = (0..).zip(bytes.chunks(PAGE_BYTES).map(Bytes::copy_from_slice));
        let opening =
            pages.flat_map(|(page, new)| changed_bytes(page, &zero_page(), &new)).collect();
        let (acknowledged, verdict) = (vec![Lsn(1); shops], Verdict::default());
        let books = Books { sales: Vec::new(), settled: 0, acknowledged, verdict }.into();
        Ok(Arc::new(Self { shops, opening, books }))
    }

    /// The names are in the order of the numbers.
    pub fn name(&self, shop: usize) -> String {
        format!("{PREFIX}{shop:08}")
    }

    pub fn number(&self, name: &str) -> Option<usize> {
        name.strip_prefix(PREFIX)?.parse().ok().filter(|shop| *shop < self.shops)
    }

    pub async fn open_shops(self: &Arc<Self>, clients: &[Client]) -> Result<()> {
        let openings = stream::iter(0..self.shops).map(|shop| {
            let (chain, client) = (self.clone(), clients[shop % clients.len()].clone());
            let open = async move {
                let commit =
                    Commit::new(&chain.name(shop), Lsn::EMPTY)?.writes(chain.opening.clone());
                let send =
                    || async { client.commit(commit.clone()).await.map_err(|it| it.into_kind()) };
                let lsn = persist(send).await?;
                chain.check(lsn == Lsn(1), Rule::Linear, || format!("shop {shop} opened at {lsn}"));
                anyhow::Ok(())
            };
            async { AbortOnDropHandle::new(tokio::spawn(open)).await? }
        });
        openings.buffer_unordered(OPENINGS_AT_ONCE).try_collect().await
    }

    pub fn check(&self, holds: bool, rule: Rule, what: impl FnOnce() -> String) {
        self.books.lock().check(holds, rule, what);
    }

    /// Gives the id of a new sale.
    pub fn begin(&self, shop: usize, item: i64, due: Micros) -> usize {
        let sales = &mut self.books.lock().sales;
        sales.push(Sale { shop, item, due, answer: None, delivered: None });
        sales.len() - 1
    }

    pub fn answer(&self, id: usize, answer: Answer) {
        let Books { sales, acknowledged, .. } = &mut *self.books.lock();
        sales[id].answer = Some((clock::now(), answer));
        if let Answer::Saved(Sold { lsn, .. }) = answer {
            acknowledged[sales[id].shop] = lsn.max(acknowledged[sales[id].shop]);
        }
    }

    /// The consumer has got a sale, perhaps for the second time.
    pub fn deliver(&self, id: usize, (shop, item): (usize, i64), sold: Sold) {
        let books = &mut *self.books.lock();
        let sale = books.sales.get_mut(id).filter(|sale| (sale.shop, sale.item) == (shop, item));
        let first = sale.map(|sale| *sale.delivered.get_or_insert(sold));
        books.check(first.is_some(), Rule::Whole, || format!("shop {shop} has a stray sale {id}"));
        books.check(first.is_none_or(|it| it == sold), Rule::Once, || {
            format!("sale {id} came twice")
        });
    }

    pub fn acknowledged(&self, shops: Range<usize>) -> Vec<Lsn> {
        self.books.lock().acknowledged[shops].to_vec()
    }

    /// The id of the first sale that the consumer may still be owed.
    pub fn settled(&self) -> usize {
        let Books { sales, settled, .. } = &mut *self.books.lock();
        let has_failed =
            |it: &Sale| matches!(it.answer, Some((_, Answer::Refused | Answer::Unknown)));
        *settled += sales[*settled..]
            .iter()
            .take_while(|it| it.delivered.is_some() || has_failed(it))
            .count();
        *settled
    }

    /// For how long the consumer has lacked a sale that was acknowledged, at most.
    pub fn lag(&self) -> Micros {
        let (first, books) = (self.settled(), self.books.lock());
        let owed = books.sales[first..].iter().filter(|sale| sale.delivered.is_none());
        let saved = owed.filter_map(|it| it.answer.filter(|it| matches!(it.1, Answer::Saved(_))));
        saved.map(|(at, _)| clock::now() - at + 1).max().unwrap_or(0)
    }

    /// Those of the sales that were due in a span of time.
    pub fn waits(&self, due: Range<Micros>) -> Latencies {
        let wait = |sale: &Sale| match sale.answer {
            Some((at, Answer::Saved(_))) => at - sale.due,
            _ => NEVER,
        };
        self.books.lock().sales.iter().filter(|sale| due.contains(&sale.due)).map(wait).collect()
    }

    /// Holds each till's answer against what the consumer got, and replays each shop's stock from that.
    pub fn audit(&self) -> Verdict {
        let books = &mut *self.books.lock();
        let (mut sales, mut sold) = (std::mem::take(&mut books.sales), FxHashMap::default());
        sales.sort_by_key(|sale| (sale.shop, sale.delivered.map(|it| it.lsn)));
        let mut last = (usize::MAX, Lsn(1));
        for Sale { shop, item, answer, delivered, .. } in sales {
            let told = || format!("shop {shop} told {answer:?}, and its feed {delivered:?}");
            match answer.map(|(_, answer)| answer) {
                Some(Answer::Saved(it)) => books.check(delivered == Some(it), Rule::Durable, told),
                Some(Answer::Refused) => books.check(delivered.is_none(), Rule::Refused, told),
                Some(Answer::Unknown) | None => {}
            }
            let Some(Sold { lsn, stock }) = delivered else { continue };
            let before = if last.0 == shop { last.1 } else { Lsn(1) };
            let count: &mut i64 = sold.entry((shop, item)).or_default();
            (*count, last) = (*count + 1, (shop, lsn));
            books.verdict.commits += 1;
            books.check(lsn == before.next(), Rule::Linear, told);
            books.check(stock == OPENING_STOCK - *count, Rule::Serializable, told);
        }
        std::mem::take(&mut books.verdict)
    }
}

impl Books {
    fn check(&mut self, holds: bool, rule: Rule, what: impl FnOnce() -> String) {
        self.verdict.answers += 1;
        if !holds {
            self.verdict.report(rule, what());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_audit_notices_a_sale_that_is_lost_changed_or_wrongly_refused() {
        let sold = |lsn, count| Sold { lsn: Lsn(lsn), stock: OPENING_STOCK - count };
        let saved = |lsn, count| Answer::Saved(sold(lsn, count));
        for (answer, delivered, broken) in [
            (saved(3, 2), Some(sold(3, 2)), None),
            (Answer::Unknown, None, None),
            (saved(3, 2), None, Some(Rule::Durable)),
            (Answer::Refused, Some(sold(3, 2)), Some(Rule::Refused)),
            (saved(4, 2), Some(sold(4, 2)), Some(Rule::Linear)),
            (saved(3, 1), Some(sold(3, 1)), Some(Rule::Serializable)),
        ] {
            let chain = Chain::new(1).unwrap();
            for (answer, delivered) in [(saved(2, 1), Some(sold(2, 1))), (answer, delivered)] {
                let id = chain.begin(0, 7, 0);
                chain.answer(id, answer);
                delivered.into_iter().for_each(|sold| chain.deliver(id, (0, 7), sold));
            }
            assert_eq!(chain.lag() > 0, broken == Some(Rule::Durable));
            assert!(chain.audit().broken.into_keys().eq(broken), "{broken:?}");
        }
    }
}
