// A process of tills. `main.js` sends it its order, and then the time from which to measure.

import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

import { connect, isConflict } from "./drivers.js";
import { pick } from "./workload.js";
import { WORKLOADS } from "./workloads.js";

/**
 * @typedef {{url: string, rtt: number, stalls: boolean}} Till
 * @typedef {{options: import("./options.js").Options, name: string, tills: Till[]}} Order
 *
 * @typedef {object} Results
 * @property {number[]} timesMs Of the transactions that ended while it measured, with their failed tries.
 * @property {any[]} told What each saved transaction gave, from the warm-up too.
 * @property {string[]} errors The code of each failed try.
 */

const PAUSE_AFTER_ERROR_MS = 50;
const STALL_MS = 2000;

/** @param {Till} till @returns {Promise<import("./drivers.js").Connection>} */
async function open({ url, rtt, stalls }) {
  const db = await connect(url, { ...options, rtt });
  /** @type {typeof db.transact} */
  const transact = (work) =>
    db.transact(async (tx) => {
      const told = await work(tx);
      if (pick(10) === 0) await sleep(STALL_MS);
      return told;
    });
  return stalls ? { ...db, transact } : db;
}

const [order] = await once(process, "message");
const { options, name, tills } = /** @type {Order} */ (order);
const workload = WORKLOADS[name];
const connections = await Promise.all(tills.map(open));
process.send?.("ready");
const [startsAt] = await once(process, "message");
const endsAt = startsAt + options.seconds * 1000;
/** @type {Results} */
const results = { timesMs: [], told: [], errors: [] };

/** @param {import("./drivers.js").Connection} db */
async function runOne(db) {
  const [transaction, began] = [workload.draw(options), performance.now()];
  while (Date.now() < endsAt) {
    try {
      results.told.push((await transaction(db)) ?? null);
      if (Date.now() >= startsAt && Date.now() < endsAt) results.timesMs.push(performance.now() - began);
      return;
    } catch (/** @type {any} */ error) {
      results.errors.push(error.code || error.message);
      if (!isConflict(error)) await sleep(PAUSE_AFTER_ERROR_MS);
    }
  }
}

await Promise.all(
  connections.map(async (db) => {
    while (Date.now() < endsAt) await runOne(db);
  }),
);
process.send?.(results, () => process.exit());
