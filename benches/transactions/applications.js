// Other programs than a shop's sale. Each runs on both servers, written as their users would write it.

import { fill, pick, serial, value, zipf } from "./workload.js";

/**
 * @typedef {import("./drivers.js").Transaction} Transaction
 * @typedef {import("./workload.js").Workload} Workload
 */

/**
 * @param {string} about
 * @param {(id: string) => string} schema Gets the type of a generated id.
 * @param {() => (tx: Transaction) => Promise<unknown>} draw
 * @param {(done: number) => string} check A query that gives 0 if so many have been saved rightly.
 * @param {string[]} polled
 * @returns {Workload}
 */
function application(about, schema, draw, check, polled) {
  return {
    about,
    polled,
    schema: (isPostgres) => schema(serial(isPostgres)),
    draw() {
      const work = draw();
      return (db) => db.transact(async (tx) => void (await work(tx)));
    },
    audit: async (db, told) => ({ difference: Number((await value(db, check(told.length))) ?? NaN) }),
  };
}

const [ACCOUNTS, POSTS, USERS, SHOWS, SEATS, DISTRICTS] = [10_000, 10_000, 10_000, 200, 2000, 10];
const [account, post, show] = [zipf(ACCOUNTS, 0.6), zipf(POSTS, 1), zipf(SHOWS, 1)];

/** @param {Transaction} tx @param {number} district @param {number[]} items */
async function placeOrder(tx, district, items) {
  const { next } = await tx.lock("SELECT next FROM districts WHERE id = ?", district);
  await tx.run("UPDATE districts SET next = ? WHERE id = ?", next + 1, district);
  await tx.run("INSERT INTO orders VALUES (?, ?)", district, next);
  for (const item of items) await tx.run("INSERT INTO order_lines VALUES (?, ?, ?)", district, next, item);
}

/** @param {Transaction} tx @param {number} district */
async function pay(tx, district) {
  await tx.run("UPDATE takings SET total = total + 1");
  await tx.run("INSERT INTO payments(district) VALUES (?)", district);
}

export const APPLICATIONS = {
  bank: application("Reads two balances in the order of their ids, writes them back, and adds to a ledger",
    (id) => `CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INTEGER, updated TIMESTAMP);
      ${fill("accounts(id, balance)", ACCOUNTS, "i, 1000")}
      CREATE TABLE ledger(id ${id}, payer INTEGER, payee INTEGER, at TIMESTAMP DEFAULT CURRENT_TIMESTAMP);`,
    () => {
      const [payer, payee] = [pick(ACCOUNTS), account()];
      return async (tx) => {
        for (const [id, change] of [[payer, -1], [payee, 1]].toSorted((a, b) => a[0] - b[0])) {
          const { balance } = await tx.lock("SELECT balance FROM accounts WHERE id = ?", id);
          await tx.run("UPDATE accounts SET balance = ?, updated = CURRENT_TIMESTAMP WHERE id = ?", balance + change, id);
        }
        await tx.run("INSERT INTO ledger(payer, payee) VALUES (?, ?)", payer, payee);
      };
    },
    (done) => `SELECT abs(sum(balance) - ${1000 * ACCOUNTS}) + abs((SELECT count(*) FROM ledger) - ${done}) FROM accounts`,
    ["ledger"]),
  forum: application("Adds a comment to an open post, and counts it for the post and for its author",
    (id) => `CREATE TABLE posts(id INTEGER PRIMARY KEY, is_open INTEGER, comments INTEGER, active TIMESTAMP);
      CREATE TABLE users(id INTEGER PRIMARY KEY, comments INTEGER);
      CREATE TABLE comments(id ${id}, post INTEGER REFERENCES posts, author INTEGER REFERENCES users, text TEXT);
      CREATE INDEX by_post ON comments(post);
      ${fill("posts", POSTS, "i, 1, 0, CURRENT_TIMESTAMP")} ${fill("users", USERS, "i, 0")}`,
    () => {
      const [on, by] = [post(), pick(USERS)];
      return async (tx) => {
        await tx.run("SELECT is_open FROM posts WHERE id = ?", on);
        await tx.run("INSERT INTO comments(post, author, text) VALUES (?, ?, 'Well said.') RETURNING id", on, by);
        await tx.run("UPDATE posts SET comments = comments + 1, active = CURRENT_TIMESTAMP WHERE id = ?", on);
        await tx.run("UPDATE users SET comments = comments + 1 WHERE id = ?", by);
      };
    },
    (done) => `SELECT abs(sum(comments) - ${done}) + abs((SELECT sum(comments) FROM users) - ${done}) FROM posts`,
    ["comments"]),
  tickets: application("Books a seat unless it is taken, and lowers what is left of its show",
    (id) => `CREATE TABLE shows(id INTEGER PRIMARY KEY, free INTEGER CHECK (free >= 0)); ${fill("shows", SHOWS, `i, ${SEATS}`)}
      CREATE TABLE bookings(id ${id}, show INTEGER, seat INTEGER, UNIQUE (show, seat));`,
    () => {
      const [wanted, seat] = [show(), pick(SEATS)];
      return async (tx) => {
        const { changed } = await tx.run("INSERT INTO bookings(show, seat) VALUES (?, ?) ON CONFLICT DO NOTHING", wanted, seat);
        if (changed) await tx.run("UPDATE shows SET free = free - 1 WHERE id = ?", wanted);
      };
    },
    () => `SELECT sum(free) + (SELECT count(*) FROM bookings) - ${SHOWS * SEATS} FROM shows`,
    ["bookings"]),
  wholesale: application("Half number an order from one of ten districts, and half add a payment to one total",
    (id) => `CREATE TABLE districts(id INTEGER PRIMARY KEY, next INTEGER); ${fill("districts", DISTRICTS, "i, 0")}
      CREATE TABLE orders(district INTEGER, number INTEGER, PRIMARY KEY (district, number));
      CREATE TABLE order_lines(district INTEGER, number INTEGER, item INTEGER);
      CREATE TABLE takings AS SELECT 0 AS total; CREATE TABLE payments(id ${id}, district INTEGER);`,
    () => {
      const [district, items] = [pick(DISTRICTS), Array.from({ length: 2 + pick(5) }, () => pick(1000))];
      return pick(2) ? (tx) => placeOrder(tx, district, items) : (tx) => pay(tx, district);
    },
    (done) => `SELECT sum(next) + (SELECT total FROM takings) - ${done} FROM districts`,
    ["payments"]),
  jobs: application("Takes the oldest job from a queue, and adds another",
    (id) => `CREATE TABLE jobs(id ${id}, is_done INTEGER); CREATE INDEX waiting ON jobs(is_done, id);
      ${fill("jobs(is_done)", 1000, "0")}`,
    () => async (tx) => {
      const { id } = await tx.take("SELECT id FROM jobs WHERE is_done = 0 ORDER BY id LIMIT 1");
      await tx.run("UPDATE jobs SET is_done = 1 WHERE id = ?", id);
      await tx.run("INSERT INTO jobs(is_done) VALUES (0)");
    },
    (done) => `SELECT sum(is_done) - ${done} FROM jobs`,
    ["jobs"]),
};
