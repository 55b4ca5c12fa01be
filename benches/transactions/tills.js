// A process of tills. `main.js` sends it its order, and then the time from which to measure.

import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

import { connect, isConflict } from "./drivers.js";
import { IDIOMS } from "./idioms.js";
import { SALES } from "./sales.js";

/**
 * @typedef {{options: import("./options.js").Options, name: string, urls: string[]}} Order One URL for each till.
 *
 * @typedef {object} Results
 * @property {number[]} timesMs Of the transactions that ended while it measured, with their failed tries.
 * @property {any[]} told What each saved transaction gave, from the warm-up too.
 * @property {string[]} errors The code of each failed try.
 */

const PAUSE_AFTER_ERROR_MS = 50;

const [order] = await once(process, "message");
const { options, name, urls } = /** @type {Order} */ (order);
const workload = /** @type {Record<string, import("./workload.js").Workload>} */ ({ ...SALES, ...IDIOMS })[name];
const connections = await Promise.all(urls.map((url) => connect(url, options)));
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
