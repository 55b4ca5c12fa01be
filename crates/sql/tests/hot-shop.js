// Times one hot shop through @libsql/client: node hot-shop.js http://NODE [TILLS] [SECONDS]
import assert from "node:assert/strict";

import { createClient } from "@libsql/client";

const [node, tills = 40, seconds = 10] = process.argv.slice(2);
const ITEMS = 200;
const read = (item) => ({ sql: "SELECT count FROM stock WHERE item = ?", args: [item] });
const writes = (item) => [
  { sql: "UPDATE stock SET count = count - 1 WHERE item = ?", args: [item] },
  { sql: "INSERT INTO sales(item) VALUES (?)", args: [item] },
];
const batch = (db, statements) => db.batch(statements, "write");

async function interactive(db, statements) {
  const transaction = await db.transaction("write");
  try {
    for (const statement of statements) await transaction.execute(statement);
    await transaction.commit();
  } finally {
    transaction.close();
  }
}

async function time(name, option, send, sale) {
  const url = `${node}/v1/volumes/hot-${crypto.randomUUID()}/sql/${option}`;
  const db = createClient({ url, authToken: process.env.FENCEPOST_TOKEN, concurrency: Number(tills) });
  await db.executeMultiple(`
    CREATE TABLE sales(id INTEGER PRIMARY KEY, item);
    CREATE TABLE stock(item INTEGER PRIMARY KEY, count);
    WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i + 1 < ${ITEMS})
    INSERT INTO stock SELECT i, 0 FROM n`);
  const began = performance.now();
  let [sold, failed] = [0, 0];
  const till = async () => {
    while (performance.now() - began < seconds * 1000) {
      await send(db, sale(Math.floor(Math.random() * ITEMS))).then(() => sold++, () => failed++);
    }
  };
  await Promise.all(Array.from({ length: tills }, till));
  const rate = Math.round((sold * 1000) / (performance.now() - began));
  const { rows } = await db.execute("SELECT -sum(count), (SELECT count(*) FROM sales) FROM stock");
  assert.deepEqual(Array.from(rows[0]), [sold, sold]);
  console.log(`${name}: ${rate} sales a second, ${failed} failed`);
}

const readsFirst = (item) => [read(item), ...writes(item)];
await time("batch", "", batch, readsFirst);
await time("interactive", "", interactive, readsFirst);
await time("interactive, only writes", "", interactive, writes);
await time("interactive, unsaved", "unsaved/", interactive, readsFirst);
