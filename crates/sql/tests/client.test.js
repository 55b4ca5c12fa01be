// @libsql/client, unchanged. test_sql_clients.py runs this with the URLs of one volume.
import assert from "node:assert/strict";
import { test } from "node:test";

import { createClient } from "@libsql/client";

const authToken = process.env.FENCEPOST_TOKEN;
const [db, other] = process.env.URLS.split(",").map((url) => createClient({ url, authToken }));
const tea = async (on) => (await on.execute("SELECT count FROM stock WHERE item = 'tea'")).rows[0].count;
const sell = "UPDATE stock SET count = count - 1 WHERE item = 'tea'";

test("a script makes the database", async () => {
  await db.executeMultiple(`
    CREATE TABLE stock(item TEXT PRIMARY KEY, count INTEGER CHECK (count >= 0));
    CREATE TABLE sales(id INTEGER PRIMARY KEY, item REFERENCES stock);
    INSERT INTO stock VALUES ('tea', 100); -- The end.
  `);
  assert.equal(await tea(other), 100);
});

test("values of every type come back as they went", async () => {
  const args = [null, 7, 1.5, "thé \0 ☕", "", new Uint8Array([0, 255]).buffer, new ArrayBuffer(0)];
  const { rows } = await db.execute({ sql: "SELECT ?, ?, ?, ?, ?, ?, ?", args });
  assert.deepEqual(Array.from(rows[0]), args);
  const named = await db.execute({ sql: "SELECT :a - $b AS c", args: { a: 5, b: 3 } });
  assert.equal(named.rows[0].c, 2);
});

test("a batch is saved whole or not at all", async () => {
  const [sale, sold] = await db.batch(["INSERT INTO sales(item) VALUES ('tea')", sell], "write");
  assert.deepEqual([sale.lastInsertRowid, sold.rowsAffected], [1n, 1]);
  const broken = db.batch([sell, "INSERT INTO sales(item) VALUES ('unknown')"], "write");
  await assert.rejects(broken, { code: "SQLITE_CONSTRAINT_FOREIGNKEY" });
  await assert.rejects(db.batch([sell], "read"), { code: "SQLITE_READONLY" });
  assert.equal(await tea(other), 99);
});

test("nothing of a transaction is saved after SQLite has rolled it back", async () => {
  const twin = "INSERT OR ROLLBACK INTO stock VALUES ('tea', 1)";
  const [duplicate, undone] = [{ code: /SQLITE_CONSTRAINT/ }, { code: /SQLITE_ABORT/ }];
  for (const awaitsEach of [true, false]) {
    const transaction = await db.transaction("write");
    await transaction.execute(sell);
    const refused = assert.rejects(transaction.execute(twin), duplicate);
    if (awaitsEach) await refused;
    await Promise.all([refused, assert.rejects(transaction.execute(sell), undone)]);
    await transaction.rollback();
  }
  await assert.rejects(db.batch([sell, twin, sell], "write"), duplicate);
  assert.equal(await tea(other), 99);
});

test("a batch with an id applies once", async () => {
  const { id } = (await db.execute("SELECT fencepost_new_id() AS id")).rows[0];
  const sale = [{ sql: "SELECT fencepost_id(?)", args: [id] }, "INSERT INTO stock VALUES ('once', 1)"];
  await db.batch(sale);
  await assert.rejects(other.batch(sale, "write"), { code: "ALREADY_SAVED" });
  await db.execute("DELETE FROM stock WHERE item = 'once'");
});

test("a transaction is seen once it commits", async () => {
  for (const [mode, end, left] of [["write", "rollback", 99], ["deferred", "commit", 98]]) {
    const transaction = await db.transaction(mode);
    assert.equal(await tea(transaction), 99);
    await transaction.execute(sell);
    assert.deepEqual([await tea(transaction), await tea(other)], [98, 99]);
    await transaction[end]();
    assert.equal(await tea(other), left);
  }
});

test("a reader keeps its snapshot, and is too late to write on it", async () => {
  const transaction = await db.transaction("deferred");
  assert.equal(await tea(transaction), 98);
  await other.execute(sell);
  assert.equal(await tea(transaction), 98);
  await assert.rejects(transaction.execute(sell), { code: "SQLITE_BUSY" });
});

test("a reader may write if what it read has not changed", async () => {
  const transaction = await db.transaction("deferred");
  assert.equal(await tea(transaction), 97);
  await other.execute("INSERT INTO stock VALUES ('oil', 1)");
  await transaction.execute("INSERT INTO sales(item) VALUES ('oil')");
  await transaction.commit();
  assert.equal((await other.execute("SELECT * FROM sales WHERE item = 'oil'")).rows.length, 1);
});

test("sales at once through two nodes all count", async () => {
  await Promise.all(Array.from({ length: 90 }, (_, n) => [db, other][n % 2].batch([sell])));
  assert.equal(await tea(db), 7);
});

test("a migration turns foreign keys off for itself alone", async () => {
  const orphan = "INSERT INTO sales(item) VALUES ('unknown')";
  await db.migrate([orphan]);
  await assert.rejects(db.execute(orphan), { code: "SQLITE_CONSTRAINT_FOREIGNKEY" });
  await assert.rejects(db.execute("SELEC 1"), { code: "SQLITE_ERROR", message: /near "SELEC"/ });
});

test("a setting that would be lost with its stream is refused", async () => {
  await assert.rejects(db.execute("PRAGMA foreign_keys = OFF"), { code: "FOREIGN_KEYS" });
  await assert.rejects(db.executeMultiple("PRAGMA foreign_keys = OFF; SELEC"), { code: "SQLITE_ERROR" });
});

test("doubles come back bit for bit", async () => {
  const args = Array.from({ length: 1000 }, (_, n) => ((n * 7919) / 100) * 1.2 * 10 ** ((n % 60) - 30));
  const { rows } = await db.execute({ sql: `VALUES ${args.map(() => "(?)")}`, args });
  assert.deepEqual(rows.map((row) => row[0]), args);
});

test("no statement is saved after its transaction's request was refused", async () => {
  const before = await tea(db);
  for (const earlier of [[], [sell]]) {
    const transaction = await db.transaction("write");
    for (const sql of earlier) await transaction.execute(sql);
    const refused = transaction.execute("SELECT 9e999");
    const [first, second] = await Promise.allSettled([refused, transaction.execute(sell)]);
    assert.deepEqual([first.reason.code, second.status], ["INVALID", "rejected"]);
    await assert.rejects(transaction.execute(sell));
    await transaction.rollback();
  }
  assert.equal(await tea(db), before);
});

test("a BEGIN whose stream is closed at once is refused", async () => {
  await assert.rejects(db.execute("BEGIN"), /closes its stream/);
});

test("the client goes on after a deferred key has failed a commit", async () => {
  const transaction = await db.transaction("write");
  await transaction.executeMultiple("PRAGMA defer_foreign_keys = ON; INSERT INTO sales(item) VALUES ('none')");
  await assert.rejects(transaction.commit(), { code: "SQLITE_CONSTRAINT_FOREIGNKEY" });
  await transaction.rollback();
  await db.execute(sell);
  assert.equal((await db.execute("SELECT * FROM sales WHERE item = 'none'")).rows.length, 0);
});
