//! What a store's tills were told, and the check of its final database against that.

use std::collections::{BTreeMap, BTreeSet};

use fencepost_check::{Rule, Verdict};
use fencepost_core::Lsn;
use serde_json::Value;

use super::shop::{Basket, Shop};
use super::sql::{Cause, Failure, Outcome, Rows, Statement};

/// One sale, by how its last attempt ended.
enum Receipt {
    /// With the id and the prices that the till read, unless those were lost.
    Saved {
        read: Option<Vec<i64>>,
        lsn: Option<Lsn>,
    },
    Refused,
    Unknown,
}

pub struct Books {
    shop: Shop,
    /// By the basket's seed.
    receipts: BTreeMap<u64, Receipt>,
    verdict: Verdict,
    /// Saved sales that were sent again on purpose, and rightly refused.
    pub repeated: u64,
    /// Sales whose outcome was unknown until they were sent again.
    pub settled: u64,
    /// Where head office was told that its one price update is saved.
    pub repriced_at: Option<Lsn>,
}

/// A line as the database holds it: its item, quantity and price.
type Line = [i64; 3];

impl Books {
    pub fn new(shop: Shop) -> Self {
        Self {
            shop,
            receipts: BTreeMap::new(),
            verdict: Verdict::default(),
            repeated: 0,
            settled: 0,
            repriced_at: None,
        }
    }

    /// Notes how an attempt at the sale of a basket ended.
    pub fn file(&mut self, seed: u64, outcome: &Outcome) {
        let receipt = match outcome {
            Ok(done) => Receipt::Saved { read: Some(done.integers()), lsn: done.lsn },
            Err(Failure { cause: Cause::AlreadySaved(lsn), .. }) => {
                Receipt::Saved { read: None, lsn: Some(*lsn) }
            }
            Err(failure) if failure.cause.leaves_doubt() => Receipt::Unknown,
            Err(failure) => {
                if failure.cause == Cause::Corrupt {
                    self.verdict.report(Rule::Snapshot, format!("a till met: {failure}"));
                }
                Receipt::Refused
            }
        };
        self.receipts.insert(seed, receipt);
    }

    /// Notes a wrong answer that was found elsewhere.
    pub fn report(&mut self, rule: Rule, what: String) {
        self.verdict.report(rule, what);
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
            Statement::new("SELECT barcode, price FROM items", &[]),
            Statement::new("SELECT after_sale FROM price_updates", &[]),
        ]
    }

    /// `delivered` has the id and the receipt in the rows that subscribers got for each LSN.
    pub fn check(&self, answers: &[Rows], delivered: &BTreeMap<Lsn, [i64; 2]>) -> Verdict {
        let [_, integrity, sales, lines, stock, prices, updates] = answers else {
            panic!("each question has its answer")
        };
        let updates: Vec<_> = integers(updates).map(|[after_sale]| after_sale).collect();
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
        self.check_delivered(&ids, delivered, &mut verdict);
        let mut lines_by_sale = BTreeMap::<i64, Vec<Line>>::new();
        for [sale, item, quantity, price] in integers(lines) {
            lines_by_sale.entry(sale).or_default().push([item, quantity, price]);
        }
        let left = self.check_sales(&mut ids, &mut lines_by_sale, &updates, &mut verdict);
        for id in ids.values().chain(lines_by_sale.keys()) {
            verdict.report(Rule::Whole, format!("no till made sale {id}, or its lines"));
        }
        if !integers(stock).eq(left.into_iter().map(|(item, quantity)| [item, quantity])) {
            verdict.report(Rule::Serializable, "the stock does not balance with the sales");
        }
        let listed = self.shop.items().map(|item| [item.barcode, item.price_after(updates.len())]);
        if !integers(prices).eq(BTreeSet::from_iter(listed)) {
            verdict.report(Rule::Whole, "the prices are not those that were set");
        }
        verdict
    }

    /// The rows of each LSN must be those of the very sale that was saved there.
    fn check_delivered(
        &self,
        ids: &BTreeMap<i64, i64>,
        delivered: &BTreeMap<Lsn, [i64; 2]>,
        verdict: &mut Verdict,
    ) {
        for (lsn, [id, receipt]) in delivered {
            let is_at_lsn = |seed| match self.receipts.get(&seed) {
                Some(Receipt::Saved { lsn: saved, .. }) => *saved == Some(*lsn),
                other => matches!(other, Some(Receipt::Unknown)),
            };
            if ids.get(receipt) != Some(id) || !Basket::seeds(*receipt).into_iter().any(is_at_lsn) {
                verdict.report(Rule::Feed, format!("the rows of LSN {lsn} are another sale's"));
            }
        }
    }

    /// Takes each receipt's sale out of `ids` and `lines`. Gives the stock that should be left.
    fn check_sales(
        &self,
        ids: &mut BTreeMap<i64, i64>,
        lines: &mut BTreeMap<i64, Vec<Line>>,
        price_updates: &[i64],
        verdict: &mut Verdict,
    ) -> BTreeMap<i64, i64> {
        let mut stock: BTreeMap<_, _> =
            self.shop.items().map(|item| (item.barcode, item.stock)).collect();
        let mut lsns = BTreeMap::new();
        for (seed, receipt) in &self.receipts {
            verdict.answers += 1;
            let basket = self.shop.basket(*seed);
            let Some(id) = ids.remove(&basket.receipt) else {
                if let Receipt::Saved { .. } = receipt {
                    verdict.report(Rule::Durable, format!("receipt {} is gone", basket.receipt));
                }
                continue;
            };
            let updates = price_updates.iter().filter(|after_sale| **after_sale < id).count();
            let bought = basket.lines.iter();
            let expected: Vec<Line> = bought
                .map(|(item, quantity)| [item.barcode, *quantity, item.price_after(updates)])
                .collect();
            for [item, quantity, _] in &expected {
                *stock.entry(*item).or_default() -= quantity;
            }
            if lines.remove(&id).as_ref() != Some(&expected) {
                verdict.report(Rule::Whole, format!("sale {id} lacks the lines {expected:?}"));
            }
            match receipt {
                Receipt::Saved { read, lsn } => {
                    if let Some(read) = read
                        && *read != basket.answer(id, updates)
                    {
                        let what = format!("sale {id} of {expected:?} read {read:?}");
                        verdict.report(Rule::Serializable, what);
                    }
                    lsns.extend(lsn.map(|lsn| (id, lsn)));
                }
                Receipt::Refused => verdict.report(Rule::Refused, format!("sale {id} had failed")),
                Receipt::Unknown => {}
            }
        }
        if let Some(at) = self.repriced_at {
            let is_in_place =
                |after: &i64| lsns.iter().all(|(id, lsn)| (id > after) == (*lsn > at));
            if !matches!(price_updates, [after_sale] if is_in_place(after_sale)) {
                verdict.report(Rule::Once, format!("the price update is not once at LSN {at}"));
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

#[cfg(test)]
mod tests {
    use rusqlite::Connection;

    use super::*;
    use crate::stores::sql::Done;
    use crate::stores::worker::run;

    /// A small store that has made sales 1 to 3, with a price update before the last.
    struct Day {
        file: Connection,
        books: Books,
    }

    impl Day {
        fn new() -> Self {
            let (shop, file) = (Shop::new(7, 100_000), Connection::open_in_memory().unwrap());
            shop.make(&file).unwrap();
            let mut day = Self { file, books: Books::new(shop) };
            for seed in [1, 2, 3] {
                if seed == 3 {
                    run(&day.file, &shop.price_update()).unwrap();
                }
                let done = day.sell(seed << 8);
                day.books.file(seed << 8, &Ok(Done { lsn: Some(Lsn(seed)), ..done }));
            }
            day
        }

        fn sell(&self, seed: u64) -> Done {
            Done {
                rows: run(&self.file, &self.books.shop.basket(seed).sale(None)).unwrap(),
                ..Done::default()
            }
        }

        fn fail(&mut self, seed: u64, cause: Cause) {
            self.books.file(seed, &Err(Failure { cause, message: String::new() }));
        }

        fn broken(&self) -> Vec<Rule> {
            self.broken_with(&BTreeMap::new())
        }

        fn broken_with(&self, delivered: &BTreeMap<Lsn, [i64; 2]>) -> Vec<Rule> {
            let answers = run(&self.file, &self.books.questions()).unwrap();
            self.books.check(&answers, delivered).broken.into_keys().collect()
        }
    }

    #[test]
    fn a_sale_in_doubt_may_appear_or_not() {
        let mut day = Day::new();
        day.sell(10);
        [10, 20].into_iter().for_each(|seed| day.fail(seed, Cause::Unknown));
        day.fail(30, Cause::Busy);
        assert_eq!(day.broken(), []);
    }

    #[test]
    fn rows_belong_to_the_sale_of_their_lsn() {
        let day = Day::new();
        let second = [day.books.shop.past_sales + 2, day.books.shop.basket(2 << 8).receipt];
        assert_eq!(day.broken_with(&[(Lsn(2), second)].into()), []);
        assert_eq!(day.broken_with(&[(Lsn(3), second)].into()), [Rule::Feed]);
        assert_eq!(day.broken_with(&[(Lsn(2), [1, second[1]])].into()), [Rule::Feed]);
    }

    #[test]
    fn a_sale_that_is_said_to_be_saved_already_must_be_at_that_lsn() {
        let mut day = Day::new();
        day.fail(10, Cause::AlreadySaved(Lsn(4)));
        assert_eq!(day.broken(), [Rule::Durable]);
        day.sell(10);
        assert_eq!(day.broken(), []);
        day.fail(10, Cause::AlreadySaved(Lsn(2)));
        assert_eq!(day.broken(), [Rule::Linear]);
    }

    #[test]
    fn a_price_update_must_be_where_head_office_was_told() {
        let mut day = Day::new();
        day.books.repriced_at = Some(Lsn(2));
        assert_eq!(day.broken(), []);
        day.books.repriced_at = Some(Lsn(1));
        assert_eq!(day.broken(), [Rule::Once]);
        day.books.repriced_at = Some(Lsn(2));
        run(&day.file, &day.books.shop.price_update()).unwrap();
        assert_eq!(day.broken(), [Rule::Once]);
    }

    #[test]
    fn each_change_to_the_database_is_found() {
        use Rule::*;
        let last = "(SELECT max(id) FROM sales)";
        let lost =
            format!("DELETE FROM lines WHERE sale = {last}; DELETE FROM sales WHERE id = {last}");
        let twice =
            format!("INSERT INTO sales SELECT NULL, receipt, 0, '' FROM sales WHERE id = {last}");
        let index = "PRAGMA writable_schema = ON;
            UPDATE sqlite_schema SET sql = replace(sql, '(item)', '(price)') WHERE name = 'lines_by_item';
            PRAGMA writable_schema = RESET";
        let cases: [(&str, &[Rule]); 8] = [
            (&lost, &[Durable, Serializable]),
            (&twice, &[Whole, Once, Serializable]),
            (&format!("DELETE FROM lines WHERE sale = {last} AND line = 1"), &[Whole]),
            ("INSERT INTO sales VALUES (NULL, 5, 0, '')", &[Whole]),
            (
                "UPDATE stock SET quantity = quantity + 1 WHERE item = (SELECT min(item) FROM stock)",
                &[Serializable],
            ),
            ("UPDATE items SET price = 1 WHERE barcode = (SELECT min(item) FROM stock)", &[Whole]),
            ("UPDATE price_updates SET after_sale = 0", &[Whole, Serializable]),
            (index, &[Snapshot]),
        ];
        for (change, rules) in cases {
            let day = Day::new();
            day.file.execute_batch(change).unwrap();
            assert_eq!(day.broken(), rules, "{change}");
        }
    }

    #[test]
    fn each_wrong_answer_to_a_till_is_found() {
        let broken_by = |mislead: fn(&mut Day, Done)| {
            let mut day = Day::new();
            let done = day.sell(10);
            mislead(&mut day, done);
            day.broken()
        };
        let stale_price = |day: &mut Day, mut done: Done| {
            done.rows[2][0][0] = 1.into();
            day.books.file(10, &Ok(done));
        };
        let old_lsn =
            |day: &mut Day, done| day.books.file(10, &Ok(Done { lsn: Some(Lsn(2)), ..done }));
        assert_eq!(broken_by(stale_price), [Rule::Serializable]);
        assert_eq!(broken_by(old_lsn), [Rule::Linear]);
        assert_eq!(broken_by(|day, _| day.fail(10, Cause::Refused)), [Rule::Refused]);
        assert_eq!(
            broken_by(|day, _| day.fail(10, Cause::Corrupt)),
            [Rule::Refused, Rule::Snapshot]
        );
    }
}
