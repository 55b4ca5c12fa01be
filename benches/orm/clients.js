// A process of clients. `main.js` sends it its order, and then the times between which to measure.

import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

import { connect, isConflict } from "../transactions/drivers.js";
import { pick } from "../transactions/workload.js";
import { between } from "./application.js";
import { APPLICATIONS } from "./applications.js";
import { toFencepost } from "./hrana.js";

/**
 * @typedef {import("./hrana.js").Connection} Connection
 * @typedef {import("./application.js").Visit} Visit
 * @typedef {{rtt: number, pauses: boolean}} Client
 * @typedef {{url: string, name: string, mode: string, clients: Client[]}} Order
 *
 * @typedef {object} Sample One transaction, with all its tries.
 * @property {string} kind
 * @property {boolean} isPrompt Its client is near, and never pauses.
 * @property {number} ms
 * @property {string[]} errors The code of each failed try.
 * @property {"done" | "late" | "failed"} end "late" if the time was up first.
 *
 * @typedef {object} Notes
 * @property {[string, number, number][]} made The table, id and value of each new row.
 * @property {string[]} wrong
 *
 * @typedef {Notes & {samples: Sample[], cpuSeconds: number}} Results The notes cover the warm-up too.
 */

// The manual's recipe for retries.
const [TRIES, BACKOFF_MS] = [10, 20];
const RETRIED = /STREAM_EXPIRED|UNAVAILABLE|OVERLOADED/;

const { url, name, mode, clients } = /** @type {Order} */ ((await once(process, "message"))[0]);
const isPostgres = url.startsWith("postgres:");
const kinds = Object.entries(APPLICATIONS[name].kinds);

/** @param {Client} client */
async function open({ rtt }) {
  if (!isPostgres) return toFencepost(url, rtt, mode === "immediate" ? "BEGIN IMMEDIATE" : "BEGIN");
  const db = await connect(url, { rtt, deferred: false, "own-fetch": false });
  if (mode === "serializable") await db.script("SET default_transaction_isolation = serializable");
  return db;
}

/** @param {import("../transactions/drivers.js").Run} run @param {Notes} notes @returns {import("./application.js").Session} */
function sessionOn(run, notes) {
  /** @type {import("./application.js").Session["all"]} */
  const all = async (sql, ...args) => (await run(sql, .../** @type {string[]} */ (args))).rows;
  return {
    all,
    one: async (sql, ...args) => (await all(sql, ...args))[0],
    insert: async (sql, args) => (await all(sql, ...args))[0].id,
    forUpdate: mode === "read-committed" ? " FOR UPDATE" : "",
    skipLocked: isPostgres ? " FOR UPDATE SKIP LOCKED" : "",
    made: (...row) => void notes.made.push(row),
    expect: (isRight, what) => void (isRight || notes.wrong.push(what)),
  };
}

/** Is silent for 1-3 s after one of its first eight statements. @param {import("../transactions/drivers.js").Run} run @returns {typeof run} */
function pausing(run) {
  let left = between(1, 8);
  return async (...statement) => {
    const result = await run(...statement);
    if (--left === 0) await sleep(between(1000, 3000));
    return result;
  };
}

/** @param {Visit} visit */
function drawKind(visit) {
  const possible = kinds.filter(([, kind]) => kind.when?.(visit) ?? true);
  let drawn = pick(possible.reduce((sum, [, kind]) => sum + kind.weight, 0));
  return /** @type {typeof kinds[0]} */ (possible.find(([, kind]) => (drawn -= kind.weight) < 0));
}

/** @param {Connection} db @param {Client} client @param {Visit} visit @returns {Promise<Sample>} */
async function runOne(db, client, visit) {
  const [kind, { draw, isLone }] = drawKind(visit);
  const [work, began, pauses] = [draw(visit), performance.now(), client.pauses && pick(5) === 0];
  /** @type {string[]} */
  const errors = [];
  const isPrompt = client.rtt === 0 && !client.pauses;
  const sample = (/** @type {Sample["end"]} */ end) => ({ kind, isPrompt, ms: performance.now() - began, errors, end });
  while (Date.now() < endsAt) {
    /** @type {Notes} */
    const notes = { made: [], wrong: [] };
    try {
      const attempt = (/** @type {Pick<Connection, "run">} */ { run }) =>
        work(sessionOn(pauses && !isLone && errors.length === 0 ? pausing(run) : run, notes));
      Object.assign(visit, await (isLone ? attempt(db) : db.transact(attempt)));
      results.made.push(...notes.made);
      results.wrong.push(...notes.wrong);
      return sample(Date.now() < endsAt ? "done" : "late");
    } catch (/** @type {any} */ error) {
      errors.push(error.code || error.message);
      const isRetried = isConflict(error) || RETRIED.test(`${error.code} ${error.message}`);
      if (!isRetried) results.wrong.push(`${kind} failed: ${error.message}`);
      if (!isRetried || errors.length === TRIES) return sample("failed");
      await sleep(Math.random() * BACKOFF_MS * errors.length);
    }
  }
  return sample("late");
}

const connections = await Promise.all(clients.map(open));
process.send?.("ready");
const [{ startsAt, endsAt }] = await once(process, "message");
/** @type {Results} */
const results = { samples: [], made: [], wrong: [], cpuSeconds: 0 };
const cpuAtStart = sleep(startsAt - Date.now()).then(() => process.cpuUsage());

await Promise.all(
  connections.map(async (db, place) => {
    /** @type {Visit} */
    const visit = {};
    while (Date.now() < endsAt) {
      const sample = await runOne(db, clients[place], visit);
      if (Date.now() >= startsAt) results.samples.push(sample);
    }
  }),
);
const { user, system } = process.cpuUsage(await cpuAtStart);
process.send?.({ ...results, cpuSeconds: (user + system) / 1e6 }, () => process.exit());
