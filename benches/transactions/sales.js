// A sale of 1 to 10 out of 30,000 items, in the styles in which programs write it.
// Items follow Zipf's law with the exponent 0.8, so the best seller is in a seventh of the baskets.

import { randomUUID } from "node:crypto";

import { fill, pick, serial, value, zipf } from "./workload.js";

/**
 * @typedef {import("./drivers.js").Transaction} Transaction
 * @typedef {import("./workload.js").Workload} Workload
 * @typedef {{item: number, qty: number}[]} Basket
 * @typedef {{receipt: string, id: number | string, at?: string}} Sale
 */

const ITEMS = 30_000;
const FIRST_COUNT = 1_000_000;
const LOWER_COUNT = "UPDATE stock SET count = count - ? WHERE id = ?";

const drawRank = zipf(ITEMS, 0.8);

/** Scatters the ranks over the table, with the best seller in the middle. */
const drawItem = () => (drawRank() * 7919 + ITEMS / 2) % ITEMS;

/** @param {{unsorted: boolean, uneven: boolean}} options @returns {Basket} */
function drawBasket({ unsorted, uneven }) {
  const [items, size] = [new Set(), uneven && pick(200) === 0 ? 1 + pick(200) : 1 + pick(10)];
  while (items.size < size) items.add(drawItem());
  const basket = Array.from(items, (item) => ({ item, qty: 1 + pick(3) }));
  return unsorted ? basket : basket.toSorted((a, b) => a.item - b.item);
}

/** @param {number} count @param {string} text */
const repeated = (count, text) => Array(count).fill(text).join(", ");

/** @param {Transaction} tx @param {Basket} basket @param {Map<number, number>} prices @param {boolean} hasUuids @returns {Promise<Sale>} */
async function insertSale(tx, basket, prices, hasUuids) {
  const price = (/** @type {number} */ item) => Number(prices.get(item));
  const total = basket.reduce((sum, { item, qty }) => sum + qty * price(item), 0);
  /** @type {Sale} */
  const sale = { receipt: randomUUID(), id: randomUUID() };
  if (hasUuids) {
    await tx.run("INSERT INTO sales(id, receipt, total) VALUES (?, ?, ?)", sale.id, sale.receipt, total);
  } else {
    const insert = "INSERT INTO sales(receipt, total) VALUES (?, ?) RETURNING id, at";
    Object.assign(sale, (await tx.run(insert, sale.receipt, total)).rows[0]);
  }
  const lines = basket.map(({ item, qty }) => [sale.id, item, qty, price(item), ...(hasUuids ? [randomUUID()] : [])]);
  const values = repeated(lines.length, `(${repeated(lines[0].length, "?")})`);
  await tx.run(`INSERT INTO lines(sale, item, qty, price${hasUuids ? ", id" : ""}) VALUES ${values}`, ...lines.flat());
  return sale;
}

/** @param {Transaction} tx @param {Basket} basket @param {boolean} hasUuids */
async function sellWithoutReadingCounts(tx, basket, hasUuids) {
  const query = `SELECT id, price FROM stock WHERE id IN (${repeated(basket.length, "?")})`;
  const { rows } = await tx.run(query, ...basket.map((line) => line.item));
  const sale = await insertSale(tx, basket, new Map(rows.map((row) => [row.id, row.price])), hasUuids);
  for (const { item, qty } of basket) await tx.run(LOWER_COUNT, qty, item);
  return sale;
}

/** @param {Transaction} tx @param {Basket} basket */
async function sellByWritingCountsBack(tx, basket) {
  const prices = new Map();
  for (const { item, qty } of basket) {
    const { price, count } = await tx.lock("SELECT id, price, count FROM stock WHERE id = ?", item);
    await tx.run("UPDATE stock SET count = ? WHERE id = ?", count - qty, item);
    prices.set(item, price);
  }
  return insertSale(tx, basket, prices, false);
}

/** @param {Transaction} tx @param {Basket} basket @returns {Promise<Sale>} */
async function sellLineByLine(tx, basket) {
  const receipt = randomUUID();
  const [{ id, at }] = (await tx.run("INSERT INTO sales(receipt) VALUES (?) RETURNING id, at", receipt)).rows;
  let total = 0;
  for (const { item, qty } of basket) {
    const price = await value(tx, "SELECT price FROM stock WHERE id = ?", item);
    await tx.run("INSERT INTO lines(sale, item, qty, price) VALUES (?, ?, ?, ?)", id, item, qty, price);
    await tx.run(LOWER_COUNT, qty, item);
    total += qty * price;
  }
  await tx.run("UPDATE sales SET total = ? WHERE id = ?", total, id);
  return { receipt, id, at };
}

/** @param {import("./drivers.js").Connection} db @param {Basket} basket @returns {Promise<Sale>} */
async function sellInOneRequest(db, basket) {
  const [receipt, json] = [randomUUID(), JSON.stringify(basket)];
  const priced = "FROM json_each(?) JOIN stock ON stock.id = value ->> 'item'";
  const sale = `INSERT INTO sales(receipt, total) SELECT ?, sum(price * (value ->> 'qty')) ${priced} RETURNING id, at`;
  const lines = `INSERT INTO lines(sale, item, qty, price)
                 SELECT (SELECT max(id) FROM sales), stock.id, value ->> 'qty', price ${priced}`;
  const [[{ id, at }]] = await db.batch([
    { sql: sale, args: [receipt, json] },
    { sql: lines, args: [json] },
    ...basket.map(({ item, qty }) => ({ sql: LOWER_COUNT, args: [qty, item] })),
  ]);
  return { receipt, id, at };
}

/** @param {boolean} isPostgres @param {boolean} hasUuids @param {string} tableOption */
function schema(isPostgres, hasUuids, tableOption) {
  const [key, reference] = hasUuids ? ["TEXT PRIMARY KEY", "TEXT"] : [serial(isPostgres), "BIGINT"];
  const now = isPostgres ? "now()::TEXT" : "strftime('%Y-%m-%d %H:%M:%f')";
  return `
    CREATE TABLE stock(id INTEGER PRIMARY KEY, name TEXT, price INTEGER, count INTEGER CHECK (count >= 0));
    CREATE TABLE sales(id ${key}, receipt TEXT, total INTEGER, at TEXT DEFAULT (${now})) ${tableOption};
    CREATE TABLE lines(id ${key}, sale ${reference} REFERENCES sales(id), item INTEGER, qty INTEGER, price INTEGER) ${tableOption};
    CREATE INDEX lines_by_sale ON lines(sale);
    ${fill("stock", ITEMS, `i, 'a product of the shop, number ' || i, 40 + i % 900, ${FIRST_COUNT}`)}
    ${isPostgres ? "ANALYZE stock;" : ""}`;
}

/** @param {import("./drivers.js").Connection} db @param {Sale[]} told */
async function audit(db, told) {
  const { rows } = await db.run("SELECT receipt, id, at FROM sales");
  const saved = new Map(rows.map((row) => [row.receipt, row]));
  const isAsTold = (/** @type {Sale} */ { receipt, id, at }) =>
    saved.get(receipt)?.id === id && (at === undefined || saved.get(receipt)?.at === at);
  const sold = "(SELECT item, sum(qty) qty FROM lines GROUP BY item) sold ON item = id";
  const sums = "(SELECT sale, sum(qty * price) due FROM lines GROUP BY sale) sums ON sale = id";
  return {
    sales_not_as_told: told.filter((sale) => !isAsTold(sale)).length,
    sales_not_told: saved.size - told.filter((sale) => saved.has(sale.receipt)).length,
    counts: await value(db, `SELECT count(*) FROM stock LEFT JOIN ${sold} WHERE count + coalesce(qty, 0) != ${FIRST_COUNT}`),
    totals: await value(db, `SELECT count(*) FROM sales LEFT JOIN ${sums} WHERE total != coalesce(due, -1)`),
  };
}

/**
 * @param {string} about
 * @param {(db: import("./drivers.js").Connection, basket: Basket) => Promise<Sale>} sell
 * @returns {Workload}
 */
function style(about, sell, { hasUuids = false, tableOption = "", isSqliteOnly = false } = {}) {
  return {
    about,
    audit,
    isSqliteOnly,
    polled: hasUuids ? [] : ["sales", "lines"],
    schema: (isPostgres) => schema(isPostgres, hasUuids, tableOption),
    draw(options) {
      const basket = drawBasket(options);
      return (db) => sell(db, basket);
    },
  };
}

export const SALES = {
  A: style("A sale that reads prices, returns its id and time, and lowers counts without reading them",
    (db, basket) => db.transact((tx) => sellWithoutReadingCounts(tx, basket, false))),
  B: style("A sale that reads each count and writes it back, as ORMs do",
    (db, basket) => db.transact((tx) => sellByWritingCountsBack(tx, basket))),
  C: style("A with UUIDs as keys",
    (db, basket) => db.transact((tx) => sellWithoutReadingCounts(tx, basket, true)), { hasUuids: true }),
  "C-without-rowid": style("C in tables WITHOUT ROWID",
    (db, basket) => db.transact((tx) => sellWithoutReadingCounts(tx, basket, true)),
    { hasUuids: true, tableOption: "WITHOUT ROWID", isSqliteOnly: true }),
  D: style("A sale that inserts itself, and then prices, inserts and lowers each line in turn",
    (db, basket) => db.transact((tx) => sellLineByLine(tx, basket))),
  "A-and-B": style("Each sale is one of those, at random",
    (db, basket) => db.transact((tx) => pick(2) ? sellWithoutReadingCounts(tx, basket, false) : sellByWritingCountsBack(tx, basket))),
  batch: style("A in one request", sellInOneRequest, { isSqliteOnly: true }),
  "batch-and-trips": style("That, after A's other requests with nothing to do: the least CPU that A can take",
    async (db, basket) => {
      await db.transact(async (tx) => {
        for (let trips = basket.length + 2; trips > 0; trips--) await tx.run("SELECT 1");
      });
      return sellInOneRequest(db, basket);
    }, { isSqliteOnly: true }),
};
