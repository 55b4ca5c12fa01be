//! One store's SQLite database, and its sales. All of it is drawn from a seed.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rand_distr::Zipf;
use rusqlite::{Connection, params};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::sql::{Arg, Statement};

/// The indexes grow with their tables, as a real shop's have. `CREATE INDEX` afterwards would fill
/// every leaf, so that the first sales would split one for nearly each line.
/// The cache holds a leaf of `lines_by_item` for each item.
const SCHEMA: &str = "
    PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA cache_size = -262144;
    BEGIN;
    CREATE TABLE items(barcode INTEGER PRIMARY KEY, name TEXT NOT NULL, aisle INTEGER NOT NULL,
        price INTEGER NOT NULL);
    CREATE TABLE stock(item INTEGER PRIMARY KEY, quantity INTEGER NOT NULL);
    CREATE TABLE sales(id INTEGER PRIMARY KEY, receipt INTEGER NOT NULL, time INTEGER NOT NULL,
        payment TEXT NOT NULL);
    CREATE TABLE lines(sale INTEGER, line INTEGER, item INTEGER NOT NULL, name TEXT NOT NULL,
        quantity INTEGER NOT NULL, price INTEGER NOT NULL, PRIMARY KEY(sale, line)) WITHOUT ROWID;
    CREATE TABLE price_updates(after_sale INTEGER NOT NULL);
    CREATE INDEX items_by_name ON items(name);
    CREATE INDEX items_by_aisle ON items(aisle);
    CREATE INDEX sales_by_time ON sales(time);
    CREATE INDEX lines_by_item ON lines(item);";
/// Made last, so that past sales leave the stock alone.
const TRIGGER: &str = "
    CREATE TRIGGER sold AFTER INSERT ON lines BEGIN
        UPDATE stock SET quantity = quantity - new.quantity WHERE item = new.item;
    END;
    COMMIT;";
const ID: &str = "SELECT fencepost_id(?)";
const HEADER: &str = "INSERT INTO sales(receipt, time, payment)
    VALUES (?1, unixepoch(), printf('card %019d approved, reference %X, chip and PIN', ?1, ?1))
    RETURNING id";
const PRICE: &str = "SELECT price FROM items WHERE barcode = ?";
const LINE: &str = "INSERT INTO lines
    SELECT last_insert_rowid(), ?1, barcode, name, ?2, price FROM items WHERE barcode = ?3";
const LINE_AS_TOLD: &str =
    "INSERT INTO lines(line, quantity, item, sale, price, name) VALUES (?, ?, ?, ?, ?, ?)";

/// What an item and a past sale take in the file, with their index entries. Measured.
const ITEM_BYTES: u64 = 174;
const SALE_BYTES: u64 = 750;
/// Small stores have fewer than the usual items, so that those take at most half of the file.
const ITEMS: std::ops::RangeInclusive<u64> = 20_000..=60_000;
const LINES_MAX: usize = 12;
const ZIPF_EXPONENT: f64 = 0.8;
/// How many items a price update changes, by default.
const REPRICED: u64 = 10_000;
const PRICE_RISE: i64 = 7;
const AISLES: u64 = 120;
const FIRST_SALE_TIME: i64 = 1_600_000_000;
/// Barcodes have 13 digits. The step shares no factor with their range, so no two items meet.
const BARCODE_MIN: u64 = 1_000_000_000_000;
const BARCODE_RANGE: u64 = 9_000_000_000_000;
const BARCODE_STEP: u64 = 5_562_305_898_749;
const WORDS: [[&str; 8]; 5] = [
    ["Hillside", "Old Mill", "Blue Harbour", "Sunvale", "Everyday", "Northfield", "Casa", "Finest"],
    ["organic", "smoked", "wholegrain", "reduced salt", "frozen", "roasted", "fresh", "spiced"],
    ["tomato", "almond", "chicken", "blackcurrant", "mushroom", "oat", "haddock", "coconut"],
    ["soup", "crackers", "pasta sauce", "yoghurt", "sandwich", "granola", "fillets", "spread"],
    ["family pack", "glass jar", "twin pack", "resealable", "tin", "carton", "loose", "multipack"],
];

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shop {
    seed: u64,
    items: u64,
    /// They have the ids from 1 up to this.
    pub past_sales: i64,
    /// A price update changes this many items, from the best seller on. It takes every other one
    /// if there are enough.
    pub repriced: u64,
    pub form: Form,
}

/// How a till sends a sale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Form {
    Batch,
    /// It waits for one statement's answer before it sends the next, under `BEGIN IMMEDIATE`.
    Immediate,
    /// The same under a plain `BEGIN`.
    Deferred,
}

/// One thing on the shelves, as the database is made.
#[derive(Clone, Copy)]
pub struct Item {
    pub barcode: i64,
    price: i64,
    pub stock: i64,
    /// What each price update adds.
    rise: i64,
    traits: u64,
}

/// What one customer buys.
pub struct Basket {
    /// Tells this sale from all others.
    pub receipt: i64,
    /// Each item with its quantity.
    pub lines: Vec<(Item, i64)>,
    form: Form,
}

impl Shop {
    /// A store whose file has about this size.
    pub fn new(seed: u64, bytes: u64) -> Self {
        let items = SmallRng::seed_from_u64(seed).random_range(ITEMS).min(bytes / 2 / ITEM_BYTES);
        let past_sales = ((bytes - items * ITEM_BYTES) / SALE_BYTES) as i64;
        Self { seed, items, past_sales, repriced: REPRICED, form: Form::Batch }
    }

    pub fn items(&self) -> impl Iterator<Item = Item> {
        (1..=self.items).map(|rank| self.item(rank))
    }

    /// Rank 1 sells best.
    fn item(&self, rank: u64) -> Item {
        let traits = xxh3_64_with_seed(&rank.to_le_bytes(), self.seed);
        let place = (self.seed % BARCODE_RANGE + rank * BARCODE_STEP) % BARCODE_RANGE;
        let [barcode, price, stock] =
            [BARCODE_MIN + place, 29 + (traits >> 32) % 2500, 100 + (traits >> 48) % 900];
        let step = if self.items >= 2 * self.repriced { 2 } else { 1 };
        let rises = (rank - 1).is_multiple_of(step) && rank <= step * self.repriced;
        let rise = if rises { PRICE_RISE } else { 0 };
        Item { rise, barcode: barcode as i64, price: price as i64, stock: stock as i64, traits }
    }

    pub fn basket(&self, seed: u64) -> Basket {
        let mut rng = SmallRng::seed_from_u64(seed);
        let ranks = Zipf::new(self.items as f64, ZIPF_EXPONENT).expect("there are items");
        let lines = (0..rng.random_range(1..=LINES_MAX))
            .map(|_| (self.item(rng.sample(ranks) as u64), rng.random_range(1..=3)));
        Basket { lines: lines.collect(), receipt: (seed >> 1) as i64, form: self.form }
    }

    /// The sales that the database starts with, by id.
    pub fn past(&self) -> impl Iterator<Item = (i64, Basket)> {
        let seed = |id: i64| xxh3_64_with_seed(&id.to_le_bytes(), !self.seed);
        (1..=self.past_sales).map(move |id| (id, self.basket(seed(id))))
    }

    /// The items whose prices an update raises.
    pub fn repriced_items(&self) -> impl Iterator<Item = Item> {
        self.items().filter(|item| item.rise > 0)
    }

    /// Raises the prices of scattered items, and notes which sale was the last before that.
    pub fn price_update(&self) -> Vec<Statement> {
        let sql = "UPDATE items SET price = price + ? WHERE barcode = ?";
        let rises = self.repriced_items();
        let note = Statement::new("INSERT INTO price_updates SELECT max(id) FROM sales", &[]);
        rises.map(|item| Statement::new(sql, &[item.rise, item.barcode])).chain([note]).collect()
    }

    /// Fills an empty database.
    pub fn make(&self, file: &Connection) -> rusqlite::Result<()> {
        file.execute_batch(SCHEMA)?;
        let mut items = file.prepare("INSERT INTO items VALUES (?, ?, ?, ?)")?;
        let mut stock = file.prepare("INSERT INTO stock VALUES (?, ?)")?;
        for item in self.items() {
            items.execute(params![item.barcode, item.name(), item.aisle(), item.price])?;
            stock.execute([item.barcode, item.stock])?;
        }
        let mut sales = file.prepare("INSERT INTO sales VALUES (?, ?, ?, ?)")?;
        let mut lines = file.prepare("INSERT INTO lines VALUES (?, ?, ?, ?, ?, ?)")?;
        for (id, Basket { receipt, lines: bought, .. }) in self.past() {
            let payment =
                format!("card {receipt:019} approved, reference {receipt:X}, chip and PIN");
            sales.execute(params![id, receipt, FIRST_SALE_TIME + id, payment])?;
            for (line, (item, quantity)) in (1..).zip(bought) {
                lines.execute(params![
                    id,
                    line,
                    item.barcode,
                    item.name(),
                    quantity,
                    item.price
                ])?;
            }
        }
        file.execute_batch(TRIGGER)
    }
}

impl Item {
    pub fn price_after(&self, updates: usize) -> i64 {
        self.price + self.rise * updates as i64
    }

    fn name(&self) -> String {
        let word = |place: usize| WORDS[place][(self.traits >> (3 * place)) as usize % 8];
        let grams = 10 + (self.traits >> 16) % 1990;
        format!("{} {grams} g", [0, 1, 2, 3, 4].map(word).join(" "))
    }

    fn aisle(&self) -> i64 {
        ((self.traits >> 24) % AISLES) as i64
    }
}

impl Basket {
    /// The seeds that give this receipt, which lacks their last bit.
    pub fn seeds(receipt: i64) -> [u64; 2] {
        [0, 1].map(|bit| (receipt as u64) << 1 | bit)
    }

    /// The sale as one transaction, which an `id` makes safe to send again.
    pub fn sale(&self, id: Option<String>) -> Vec<Statement> {
        let mut sale = begin(self.form, id);
        if self.form != Form::Batch {
            self.read_and_then_write(&mut sale);
        } else {
            sale.push(Statement::new(HEADER, &[self.receipt]));
            for (line, (item, quantity)) in (1..).zip(&self.lines) {
                sale.push(Statement::new(PRICE, &[item.barcode]));
                sale.push(Statement::new(LINE, &[line, *quantity, item.barcode]));
            }
        }
        sale.push(Statement::new("COMMIT", &[]));
        sale
    }

    /// The till reads all prices, gets the sale's rowid, and writes each line with those.
    fn read_and_then_write(&self, sale: &mut Vec<Statement>) {
        let barcodes = Vec::from_iter(self.items().into_keys());
        let places = vec!["?"; barcodes.len()].join(", ");
        let sql = format!("SELECT price FROM items WHERE barcode IN ({places}) ORDER BY barcode");
        let [prices, header] = [sale.len(), sale.len() + 1];
        sale.extend([Statement::new(sql, &barcodes), Statement::new(HEADER, &[self.receipt])]);
        for (line, (item, quantity)) in (1..).zip(&self.lines) {
            let row = barcodes.partition_point(|barcode| *barcode < item.barcode);
            let told =
                [Arg::Told { statement: header, row: 0 }, Arg::Told { statement: prices, row }];
            let mut insert = Statement::new(LINE_AS_TOLD, &[line, *quantity, item.barcode]);
            insert.args.extend(told.into_iter().chain([Arg::Text(item.name())]));
            sale.push(insert);
        }
    }

    /// The integers that the sale's statements answer with, if it gets this rowid.
    pub fn answer(&self, id: i64, price_updates: usize) -> Vec<i64> {
        let price = |item: &Item| item.price_after(price_updates);
        if self.form != Form::Batch {
            self.items().into_values().map(price).chain([id]).collect()
        } else {
            [id].into_iter().chain(self.lines.iter().map(|(item, _)| price(item))).collect()
        }
    }

    /// By barcode.
    fn items(&self) -> BTreeMap<i64, &Item> {
        self.lines.iter().map(|(item, _)| (item.barcode, item)).collect()
    }
}

/// The start of a transaction that writes.
pub fn begin(form: Form, id: Option<String>) -> Vec<Statement> {
    let id = id.map(|id| Statement { sql: ID.into(), args: vec![Arg::Text(id)] });
    let begin = if form == Form::Deferred { "BEGIN" } else { "BEGIN IMMEDIATE" };
    [Statement::new(begin, &[])].into_iter().chain(id).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shop_has_about_the_size_asked_for_and_room_in_its_index() {
        for bytes in [2 << 20, 24 << 20] {
            let file = Connection::open_in_memory().unwrap();
            Shop::new(7, bytes).make(&file).unwrap();
            let ask = |sql| file.query_row(sql, [], |row| row.get::<_, f64>(0)).unwrap();
            let size = 4096.0 * ask("PRAGMA page_count") / bytes as f64;
            assert!((0.95..1.03).contains(&size), "{size} of {bytes}");
            let before = ask("PRAGMA page_count") - ask("PRAGMA freelist_count");
            file.execute_batch("REINDEX lines_by_item").unwrap();
            assert!(ask("PRAGMA page_count") - ask("PRAGMA freelist_count") < before);
        }
    }
}
