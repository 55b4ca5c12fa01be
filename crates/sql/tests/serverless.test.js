// @tursodatabase/serverless, unchanged. test_sql_serverless.py runs this with a volume's URL.
import assert from "node:assert/strict";
import { test } from "node:test";

import { connect } from "@tursodatabase/serverless";

const open = () => connect({ url: process.env.URL, authToken: process.env.FENCEPOST_TOKEN });
const [db, other] = [open(), open()];
const left = async (on) => (await on.get("SELECT n FROM stock")).n;
const sold = async () => (await other.get("SELECT count(*) AS n FROM sales")).n;
await db.exec("CREATE TABLE stock AS SELECT 100 AS n; CREATE TABLE sales(id INTEGER PRIMARY KEY)");

// Each write is sent whatever the one before it was told.
const sale = (meanwhile) => async (tx) => {
  const n = await left(tx);
  await meanwhile?.();
  const writes = [tx.run("UPDATE stock SET n = ?", n - 1), tx.run("INSERT INTO sales DEFAULT VALUES")];
  await Promise.allSettled(writes);
  await Promise.all(writes);
};

test("a sale that meets another saves nothing, and can run again", async () => {
  const meanwhile = other.transactionAsync(sale());
  await assert.rejects(db.transactionAsync(sale(meanwhile))(), { code: "SQLITE_BUSY" });
  await assert.rejects(db.transaction(sale(meanwhile))(db), { code: "SQLITE_BUSY" });
  assert.equal(db.inTransaction, false);
  await db.transaction(sale())(db);
  assert.deepEqual([await left(db), await sold()], [97, 3]);
});

test("nothing after a refused statement is saved, until the rollback", async () => {
  for (const [refused, code] of [
    [() => db.get("SELECT 9e999"), "INVALID"],
    [() => db.batch(["SELECT 9e999"]), "INVALID"],
    [() => db.run("SELECT ?", "x".repeat(17 << 20)), "TOO_LARGE"],
    [() => db.exec("SELECT 1", { requestHeaders: { Authorization: "Bearer x" } }), "UNAUTHENTICATED"],
  ]) {
    await db.exec("BEGIN; UPDATE stock SET n = n - 1");
    await assert.rejects(refused, { code });
    await assert.rejects(db.run("INSERT INTO sales DEFAULT VALUES"), { code: "STREAM_EXPIRED" });
    await assert.rejects(db.exec("COMMIT"), { code: "STREAM_EXPIRED" });
    assert.equal(db.inTransaction, true);
    await db.run("ROLLBACK");
  }
  assert.deepEqual([await left(db), await sold()], [97, 3]);
});

test("the first batch of a connection is told its code", async () => {
  const once = [{ sql: "SELECT fencepost_id(?)", args: [`0-${crypto.randomUUID()}`] }, "UPDATE stock SET n = n - 1"];
  await open().batch(once, "write");
  await assert.rejects(open().batch(once, "write"), { code: "ALREADY_SAVED" });
  await assert.rejects(open().batch(["SELECT 9e999"]), { code: "INVALID", message: /infinite/ });
});

test("transaction() goes on after both its COMMIT and its ROLLBACK were refused", async (t) => {
  const [send, before] = [fetch, await left(db)];
  const refused = (url, request) => send(url, { ...request, headers: { ...request.headers, Authorization: "Bearer x" } });
  const unlucky = db.transaction(async () => {
    await db.run("UPDATE stock SET n = 0");
    t.mock.method(globalThis, "fetch", refused, { times: 2 });
  });
  await assert.rejects(unlucky, { code: "UNAUTHENTICATED" });
  await assert.rejects(db.run("UPDATE stock SET n = 0"), { code: "STREAM_EXPIRED" });
  await db.transaction(sale())(db);
  assert.equal(await left(other), before - 1);
});
