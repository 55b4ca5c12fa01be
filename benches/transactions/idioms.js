// Small transactions that many programs have, each of which meets its rivals in another way.

import { fill, pick, value } from "./workload.js";

/** @typedef {import("./workload.js").Workload} Workload */

/** A number that all tills share for 0.4 s, so that they race for the same new key. */
const period = () => Math.floor(Date.now() / 400);

/**
 * @param {string} about
 * @param {string} schema
 * @param {(tx: import("./drivers.js").Transaction) => Promise<unknown>} work
 * @param {(done: number) => string} check A query that gives 0 if so many have been saved rightly.
 * @returns {Workload}
 */
function idiom(about, schema, work, check, isSqliteOnly = true) {
  return {
    about,
    isSqliteOnly,
    schema: () => schema,
    draw: () => (db) => db.transact(async (tx) => void (await work(tx))),
    audit: async (db, told) => ({ difference: Number((await value(db, check(told.length))) ?? NaN) }),
  };
}

/** @param {number} rows */
const counters = (rows) => `CREATE TABLE t(id INTEGER PRIMARY KEY, n INTEGER); ${fill("t", rows, "i, 0")}`;

/** @param {import("./drivers.js").Transaction} tx @param {number} id @param {number} amount */
async function readAndAdd(tx, id, amount) {
  const { n } = await tx.lock("SELECT n FROM t WHERE id = ?", id);
  await tx.run("UPDATE t SET n = ? WHERE id = ?", n + amount, id);
}

/** @param {number} rows */
const increments = (rows) =>
  idiom(`Reads and then writes one of ${rows} rows`, counters(rows), (tx) => readAndAdd(tx, pick(rows), 1),
    (done) => `SELECT sum(n) - ${done} FROM t`, false);

const NAMES = "CREATE TABLE t(id INTEGER PRIMARY KEY, name UNIQUE); CREATE TABLE visits(t);";

export const IDIOMS = {
  "rare-collisions": increments(30_000),
  counters: increments(20),
  transfers: idiom("Moves one unit between two of 20 rows, in any order", counters(20),
    async (tx) => {
      await readAndAdd(tx, pick(20), -1);
      await readAndAdd(tx, pick(20), 1);
    },
    () => "SELECT sum(n) FROM t", false),
  "one-row": idiom("UPDATE ... RETURNING on one row", counters(1),
    (tx) => tx.run("UPDATE t SET n = n + 1 WHERE id = 0 RETURNING n"),
    (done) => `SELECT n - ${done} FROM t`, false),
  "next-number": idiom("Reads the largest number, and inserts the next", "CREATE TABLE t(number UNIQUE);",
    async (tx) => tx.run("INSERT INTO t VALUES (?)", 1 + (await value(tx, "SELECT max(number) FROM t"))),
    (done) => `SELECT max(number) - ${done} FROM t`),
  "get-or-create": idiom("Looks for a name, and inserts it if it is missing", NAMES,
    async (tx) => {
      const name = period();
      const found = await value(tx, "SELECT id FROM t WHERE name = ?", name);
      const id = found ?? (await value(tx, "INSERT INTO t(name) VALUES (?) RETURNING id", name));
      await tx.run("INSERT INTO visits VALUES (?)", id);
    },
    (done) => `SELECT count(*) - ${done} FROM visits JOIN t ON id = t`),
  "insert-or-ignore": idiom("INSERT OR IGNORE of a name that others insert too", NAMES,
    async (tx) => {
      await tx.run("INSERT OR IGNORE INTO t(name) VALUES (?)", period());
      await tx.run("INSERT INTO visits VALUES (1)");
    },
    (done) => `SELECT count(*) - ${done} FROM visits`),
  "sell-out": idiom("Lowers a count only while it lasts, and goes by the number of changed rows",
    `CREATE TABLE t(id INTEGER PRIMARY KEY, n CHECK (n >= 0)); CREATE TABLE sold(x); ${fill("t", 100, "i, 5")}`,
    async (tx) => {
      const { changed } = await tx.run("UPDATE t SET n = n - 1 WHERE id = ? AND n >= 1", period() % 100);
      if (changed) await tx.run("INSERT INTO sold VALUES (1)");
    },
    () => "SELECT 500 - sum(n) - (SELECT count(*) FROM sold) FROM t"),
  "random-and-time": idiom("Copies a new row's id, random bytes and time, with a trigger that logs and counts",
    `${counters(1)}
     CREATE TABLE made(id INTEGER PRIMARY KEY, token DEFAULT (hex(randomblob(16))), at DEFAULT (julianday()));
     CREATE TABLE copies(id, token, at); CREATE TABLE log(id INTEGER PRIMARY KEY, copy);
     CREATE TRIGGER noting AFTER INSERT ON copies
       BEGIN INSERT INTO log(copy) VALUES (new.id); UPDATE t SET n = n + 1; END;`,
    async (tx) => {
      const [{ id, token, at }] = (await tx.run("INSERT INTO made DEFAULT VALUES RETURNING *")).rows;
      await tx.run("INSERT INTO copies VALUES (?, ?, ?)", id, token, at);
    },
    (done) => `SELECT abs(count(*) - ${done}) + abs((SELECT n FROM t) - ${done})
               FROM copies NATURAL JOIN made JOIN log ON copy = made.id`),
  "counting-trigger": idiom("INSERT ... RETURNING into a table whose trigger counts in one row",
    `${counters(1)} CREATE TABLE made(id INTEGER PRIMARY KEY);
     CREATE TRIGGER counting AFTER INSERT ON made BEGIN UPDATE t SET n = n + 1; END;`,
    (tx) => tx.run("INSERT INTO made DEFAULT VALUES RETURNING id"),
    (done) => `SELECT n - ${done} FROM t`),
  "full-text": idiom("Inserts a row, and its text into FTS5",
    "CREATE TABLE t(id INTEGER PRIMARY KEY); CREATE VIRTUAL TABLE texts USING fts5(text);",
    async (tx) => {
      const id = await value(tx, "INSERT INTO t DEFAULT VALUES RETURNING id");
      await tx.run("INSERT INTO texts(rowid, text) VALUES (?, 'tea and milk')", id);
    },
    (done) => `SELECT count(*) - ${done} FROM texts WHERE texts MATCH 'tea'`),
  "read-back": idiom("Inserts a row, and reads it by last_insert_rowid()", "CREATE TABLE t(id INTEGER PRIMARY KEY, x);",
    async (tx) => {
      await tx.run("INSERT INTO t(x) VALUES (1)");
      await tx.run("SELECT id, x FROM t WHERE id = last_insert_rowid()");
    },
    (done) => `SELECT count(*) - ${done} FROM t`),
};
