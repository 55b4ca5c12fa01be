// Times interactive transactions on one shop. `--help` has the options.

import { fork } from "node:child_process";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

import { connect } from "./drivers.js";
import { parseOptions } from "./options.js";
import { startFencepost, startPostgres } from "./servers.js";
import { startWorkerd } from "./workerd.js";
import { value } from "./workload.js";
import { WORKLOADS } from "./workloads.js";

/**
 * @typedef {import("./drivers.js").Connection} Connection
 * @typedef {import("./tills.js").Results} Results
 */

const WARM_UP_MS = 2000;
const POLL_GAP_MS = 20;
const options = parseOptions(process.argv.slice(2));

/** Starts the tills, and gives a way to let them go. @param {string} name @param {string[]} urls */
async function startTills(name, urls) {
  const tills = Array.from({ length: options.tills }, (_, till) => ({
    url: urls[options.spread ? till % urls.length : 0],
    rtt: till < options.near ? 0 : options.rtt,
    stalls: till >= options.tills - options.stalling,
  }));
  const children = Array.from({ length: options.processes }, (_, place) => {
    const child = fork(new URL("tills.js", import.meta.url));
    child.send({ options, name, tills: tills.filter((_, till) => till % options.processes === place) });
    return child.on("exit", (code) => code && child.emit("error", new Error("a process of tills failed")));
  });
  const answers = () => Promise.all(children.map(async (child) => (await once(child, "message"))[0]));
  await answers();
  /** @param {number} startsAt @returns {Promise<Results[]>} */
  return (startsAt) => {
    children.forEach((child) => child.send(startsAt));
    return answers();
  };
}

/**
 * Follows a table with `WHERE id > last` until the tills have ended, and counts the rows that it missed.
 * @param {Connection} db @param {string} table @param {Promise<unknown>} selling
 */
async function poll(db, table, selling) {
  let [last, seen, hasEnded] = [0, 0, false];
  const end = () => (hasEnded = true);
  selling.then(end, end);
  for (let isLast = false; !isLast; await sleep(POLL_GAP_MS)) {
    isLast = hasEnded;
    const [row] = (await db.run(`SELECT count(*) AS added, max(id) AS top FROM ${table} WHERE id > ?`, last)).rows;
    [last, seen] = [row.top ?? last, seen + row.added];
  }
  return (await value(db, `SELECT count(*) FROM ${table}`)) - seen;
}

/** Writes a row that no till uses, and is then silent. @param {Connection} db @param {number} at */
async function stall(db, at) {
  await sleep(at - Date.now());
  const work = async (/** @type {import("./drivers.js").Transaction} */ tx) => {
    await tx.run("UPDATE office SET visits = visits + 1");
    await sleep(options.stall * 1000);
  };
  return db.transact(work).then(() => "saved", (error) => error.code);
}

/** @param {string} name @param {import("./servers.js").Server} server */
async function measure(name, server) {
  const workload = WORKLOADS[name];
  const near = () => connect(server.urls[0], { ...options, rtt: 0, "own-fetch": true });
  const [db, office] = [await near(), await near()];
  const tables = `${workload.schema(Boolean(options.postgres))} CREATE TABLE office AS SELECT 0 AS visits;`;
  await db.script(`BEGIN; ${tables} COMMIT;`);

  const go = await startTills(name, server.urls);
  const startsAt = Date.now() + WARM_UP_MS;
  const secondsAt = (/** @type {number} */ at) => sleep(at - Date.now()).then(server.seconds);
  const selling = go(startsAt);
  const [results, before, after, stalled, ...missed] = await Promise.all([
    selling,
    secondsAt(startsAt),
    secondsAt(startsAt + options.seconds * 1000),
    options.stall ? stall(office, startsAt) : undefined,
    ...((options.unpolled ? [] : workload.polled) ?? []).map((table) => poll(db, table, selling)),
  ]);

  const told = results.flatMap((it) => it.told);
  const wrong = Object.entries(await workload.audit(db, told)).filter(([, count]) => count !== 0);
  await Promise.all([db.close(), office.close()]);
  const timesMs = results.flatMap((it) => it.timesMs).toSorted((a, b) => a - b);
  const quantile = (/** @type {number} */ share) => Math.round(timesMs[Math.ceil(timesMs.length * share) - 1]);
  /** @type {Record<string, number>} */
  const failed = {};
  for (const code of results.flatMap((it) => it.errors)) failed[code] = (failed[code] ?? 0) + 1;
  const each = (/** @type {number} */ ms) => Number((ms / timesMs.length).toFixed(2));
  const spent = Object.entries(after).map(([name, seconds]) => [name, each(1000 * (seconds - (before[name] ?? 0)))]);
  return {
    workload: name,
    per_s: Math.round(timesMs.length / options.seconds),
    p50_ms: quantile(0.5),
    p99_ms: quantile(0.99),
    longest_ms: quantile(1),
    each_ms: { all: each(timesMs.reduce((sum, ms) => sum + ms, 0)), ...Object.fromEntries(spent) },
    saved: told.length,
    failed,
    stalled,
    missed_by_polling: missed.reduce((sum, rows) => sum + rows, 0),
    wrong: Object.fromEntries(wrong),
  };
}

function startServer() {
  if (options.postgres) return startPostgres(options.postgres, options.tills);
  return options.workerd ? startWorkerd(options.workerd, options) : startFencepost(options);
}

if (options.help || options.workloads.length === 0) {
  const list = Object.entries(WORKLOADS).map(([name, { about }]) => `  ${name.padEnd(17)}${about}`);
  console.log(`${options.usage}\n\nWorkloads:\n${list.join("\n")}`);
  process.exit();
}
for (const name of options.workloads) {
  if (!WORKLOADS[name]) throw new Error(`there is no workload "${name}"; --help lists them`);
  if (options.postgres && WORKLOADS[name].isSqliteOnly) throw new Error(`PostgreSQL cannot run ${name}`);
  if (options.workerd && name !== "batch") throw new Error(`workerd cannot run ${name}, as it takes a transaction only in one request`);
}
for (const name of options.workloads) {
  const server = await startServer();
  const figures = await measure(name, server).finally(server.stop);
  console.log(JSON.stringify(figures));
  // PostgreSQL does not promise that ids are saved in their order.
  const hasMissed = figures.missed_by_polling > 0 && !options.postgres;
  if (hasMissed || Object.keys(figures.wrong).length > 0) process.exitCode = 1;
}
