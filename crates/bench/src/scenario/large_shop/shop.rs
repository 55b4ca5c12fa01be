//! The shop's database, and the check of its sales.

use std::path::Path;

use anyhow::Result;
use fencepost_check::{Rule, Verdict};
use rusqlite::Connection;

use crate::stores::sql::Statement;

pub const ITEMS: i64 = 40_000;
pub const LINES: usize = 6;
const STOCK: i64 = 1_000_000;
/// About what a past sale takes with its receipt, its lines and their index.
const SALE_BYTES: u64 = 2440;

const SCHEMA: &str = "
    PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA threads = 4;
    CREATE TABLE items(id INTEGER PRIMARY KEY, name TEXT, price INTEGER);
    CREATE TABLE stock(item INTEGER PRIMARY KEY, quantity INTEGER);
    CREATE TABLE sales(id INTEGER PRIMARY KEY, time INTEGER, receipt TEXT);
    CREATE TABLE lines(sale INTEGER, line INTEGER, item INTEGER, name TEXT, price INTEGER,
                       PRIMARY KEY(sale, line)) WITHOUT ROWID;";
const NUMBERS: &str = "WITH n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i + 1 < ?1)";
const NAME: &str = "'Old Mill wholegrain almond crackers, family pack '";
const RECEIPT: &str = "hex(randomblob(100)) || printf('%.1700c', '-')";
const FINISH: &str = "
    CREATE INDEX sales_by_time ON sales(time);
    CREATE INDEX lines_by_item ON lines(item);
    CREATE TRIGGER sold AFTER INSERT ON lines
    BEGIN UPDATE stock SET quantity = quantity - 1 WHERE item = new.item; END;";

/// Writes a shop of about this size, and gives the number of its last sale.
pub fn make(path: &Path, bytes: u64) -> Result<i64> {
    let (db, sales) = (Connection::open(path)?, (bytes / SALE_BYTES).max(1) as i64);
    db.execute_batch(SCHEMA)?;
    let fill =
        |count: i64, insert: String| db.execute(&format!("{NUMBERS} {insert} FROM n"), [count]);
    fill(ITEMS, format!("INSERT INTO items SELECT i, {NAME} || i, i % 2500"))?;
    fill(ITEMS, format!("INSERT INTO stock SELECT i, {STOCK}"))?;
    fill(sales, format!("INSERT INTO sales SELECT i + 1, 1600000000 + i, {RECEIPT}"))?;
    let line =
        format!("i / {LINES} + 1, i % {LINES}, abs(random() % {ITEMS}), {NAME} || (i % 997)");
    fill(sales * LINES as i64, format!("INSERT INTO lines SELECT {line}, i % 2500"))?;
    db.execute_batch(FINISH)?;
    Ok(sales)
}

/// It answers with its number, and with what is left of its first item.
pub fn sale(items: &[i64; LINES]) -> Vec<Statement> {
    let open =
        format!("INSERT INTO sales(time, receipt) VALUES (unixepoch(), {RECEIPT}) RETURNING id");
    let add =
        "INSERT INTO lines SELECT last_insert_rowid(), ?, id, name, price FROM items WHERE id = ?";
    let mut batch = vec![Statement::new("BEGIN IMMEDIATE", &[]), Statement::new(open, &[])];
    batch.extend((0..).zip(items).map(|(line, item)| Statement::new(add, &[line, *item])));
    batch.push(Statement::new("SELECT quantity FROM stock WHERE item = ?", &items[..1]));
    batch.push(Statement::new("COMMIT", &[]));
    batch
}

/// Reads the pages that a sale of this item needs.
pub fn look_up(item: i64) -> Statement {
    let sql = "SELECT price, quantity, (SELECT max(sale) FROM lines WHERE item = ?1) \
               FROM items JOIN stock ON item = id WHERE id = ?1";
    Statement::new(sql, &[item])
}

/// Sorts all lines up to that sale.
pub fn report(last_sale: i64) -> String {
    format!("SELECT count(*), sum(price) FROM lines WHERE sale <= {last_sale} GROUP BY name")
}

/// The numbers that a query gives on the file itself.
pub fn ask_file(path: &Path, query: &str) -> Result<Vec<i64>> {
    let db = Connection::open(path)?;
    let mut query = db.prepare(query)?;
    let rows = query.query_map([], |row| Ok([row.get(0)?, row.get(1)?]))?;
    Ok(rows.collect::<Result<Vec<[i64; 2]>, _>>()?.concat())
}

/// The sale and the item of each line of some sales.
pub fn lines_of(sales: std::ops::Range<i64>) -> Statement {
    let sql = "SELECT sale, item FROM lines WHERE sale >= ? AND sale < ? ORDER BY sale, line";
    Statement::new(sql, &[sales.start, sales.end])
}

/// An acknowledged sale.
pub struct Sold {
    pub items: [i64; LINES],
    /// Its number, and what was left of its first item.
    pub answer: Vec<i64>,
}

/// Replays `lines`, which are all [those](lines_of) after the sale `last`, and checks each answer.
/// So many sales may be there without an answer.
pub fn audit(last: i64, lines: &[i64], sold: &[Sold], in_doubt: usize, verdict: &mut Verdict) {
    let (mut stock, mut saved) = (vec![STOCK; ITEMS as usize], Vec::new());
    for (number, sale) in (last + 1..).zip(lines.chunks(2 * LINES)) {
        let items = Vec::from_iter(sale.iter().skip(1).step_by(2).copied());
        if items.len() < LINES || sale.iter().step_by(2).any(|it| *it != number) {
            return verdict.report(Rule::Whole, format!("sale {number} is not whole"));
        }
        items.iter().for_each(|item| stock[*item as usize] -= 1);
        saved.push(Some((vec![number, stock[items[0] as usize]], items)));
    }
    verdict.commits += saved.len() as u64;
    for Sold { items, answer } in sold {
        let place = answer.first().and_then(|number| usize::try_from(number - last - 1).ok());
        let found = place.and_then(|place| saved.get_mut(place)?.take());
        verdict.answers += 1;
        if found != Some((answer.clone(), items.to_vec())) {
            verdict
                .report(Rule::Snapshot, format!("a till got {answer:?}, the shop has {found:?}"));
        }
    }
    if saved.iter().flatten().count() > in_doubt {
        verdict
            .report(Rule::Whole, "the shop has sales that were refused or never sent".to_owned());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_audit_sees_a_lost_sale_a_wrong_stock_and_a_refused_sale_that_was_saved() {
        let lines = [[8, 5]; LINES].concat();
        let is_clean = |lines: &[i64], answers: &[[i64; 2]]| {
            let sold = answers.iter().map(|it| Sold { items: [5; LINES], answer: it.to_vec() });
            let mut verdict = Verdict::default();
            audit(7, lines, &Vec::from_iter(sold), 0, &mut verdict);
            verdict.is_clean()
        };
        let right = [8, STOCK - LINES as i64];
        assert!(is_clean(&lines, &[right]));
        assert!(!is_clean(&[], &[right]) && !is_clean(&lines, &[right, right]));
        assert!(!is_clean(&lines, &[[8, STOCK]]) && !is_clean(&lines, &[]));
    }
}
