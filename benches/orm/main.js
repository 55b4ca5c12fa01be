// Times applications that send the SQL of ORMs. `--help` has the options.

import { fork } from "node:child_process";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

import { connect } from "../transactions/drivers.js";
import { startFencepost, startPostgres } from "../transactions/servers.js";
import { serial } from "../transactions/workload.js";
import { APPLICATIONS } from "./applications.js";
import { parseOptions } from "./options.js";

/** @typedef {import("./clients.js").Results} Results @typedef {import("./clients.js").Sample} Sample */

const options = parseOptions(process.argv.slice(2));

/** Starts the clients, and gives a way to let them go. @param {string} url @param {string} name @param {string} mode */
async function startClients(url, name, mode) {
  const clients = Array.from({ length: options.clients }, (_, place) => ({
    rtt: place < options.distant ? Math.round(10 + (50 * place) / Math.max(1, options.distant - 1)) : 0,
    pauses: place >= options.clients - options.pausing,
  }));
  const children = Array.from({ length: options.processes }, (_, share) => {
    const child = fork(new URL("clients.js", import.meta.url));
    child.send({ url, name, mode, clients: clients.filter((_, place) => place % options.processes === share) });
    return child.on("exit", (code) => code && child.emit("error", new Error("a process of clients failed")));
  });
  const answers = () => Promise.all(children.map(async (child) => (await once(child, "message"))[0]));
  await answers();
  /** @param {{startsAt: number, endsAt: number}} times @returns {Promise<Results[]>} */
  return (times) => {
    children.forEach((child) => child.send(times));
    return answers();
  };
}

/**
 * Names each wrong result, once for each time that it occurs.
 * @param {import("../transactions/drivers.js").Connection} db @param {string} name @param {Results[]} results
 */
async function audit(db, name, results) {
  const wrong = results.flatMap((it) => it.wrong);
  const { invariants, ledgers } = APPLICATIONS[name];
  for (const [what, sql] of Object.entries(invariants)) wrong.push(...(await db.run(sql)).rows.map(() => what));
  for (const [table, column] of Object.entries(ledgers)) {
    const { rows } = await db.run(`SELECT id, ${column} AS value FROM ${table}`);
    const saved = new Map(rows.map((row) => [row.id, row.value]));
    for (const [, id, value] of results.flatMap((it) => it.made).filter(([into]) => into === table)) {
      if (saved.get(id) !== value) wrong.push(`an acknowledged row of ${table} is missing`);
      saved.delete(id);
    }
    saved.forEach(() => wrong.push(`a row of ${table} was never acknowledged`));
  }
  return wrong;
}

/** @param {string[]} names */
function tally(names) {
  /** @type {Record<string, number>} */
  const counts = {};
  for (const name of names) counts[name] = (counts[name] ?? 0) + 1;
  return counts;
}

/** The times include transactions that failed or ended late, so that a starved kind shows. @param {Sample[]} samples */
function figuresOf(samples) {
  const times = samples.map((it) => it.ms).toSorted((a, b) => a - b);
  const quantile = (/** @type {number} */ share) => Math.round(times[Math.ceil(times.length * share) - 1] ?? 0);
  return {
    per_s: Number((samples.filter((it) => it.end === "done").length / options.seconds).toFixed(1)),
    p50_ms: quantile(0.5),
    p99_ms: quantile(0.99),
    retries: samples.reduce((sum, it) => sum + it.errors.length - Number(it.end === "failed"), 0),
    gave_up: samples.filter((it) => it.end === "failed").length,
  };
}

/** @param {import("../transactions/servers.js").Server} server @param {string} name @param {string} mode */
async function measure(server, name, mode) {
  const { schema, kinds } = APPLICATIONS[name];
  const db = await connect(server.urls[0], { rtt: 0, deferred: false, "own-fetch": true });
  await db.script(`BEGIN; ${schema(serial(Boolean(options.postgres)))} COMMIT;`);
  const go = await startClients(server.urls[0], name, mode);
  const startsAt = Date.now() + options.warmUp * 1000;
  const endsAt = startsAt + options.seconds * 1000;
  const secondsAt = (/** @type {number} */ at) => sleep(at - Date.now()).then(server.seconds);
  const [results, before, after] = await Promise.all([go({ startsAt, endsAt }), secondsAt(startsAt), secondsAt(endsAt)]);
  const wrong = tally(await audit(db, name, results));
  await db.close();

  const samples = results.flatMap((it) => it.samples);
  const prompt = samples.filter((it) => it.isPrompt);
  const spent = Object.entries(after).map(([what, seconds]) => [what, seconds - (before[what] ?? 0)]);
  spent.push(["clients_cpu", results.reduce((sum, it) => sum + it.cpuSeconds, 0)]);
  return {
    application: name,
    mode,
    all: figuresOf(samples),
    prompt: figuresOf(prompt),
    kinds: Object.fromEntries(Object.keys(kinds).map((kind) => [kind, figuresOf(samples.filter((it) => it.kind === kind))])),
    prompt_errors: tally(prompt.flatMap((it) => it.errors)),
    seconds_per_s: Object.fromEntries(spent.map(([what, seconds]) => [what, Number((Number(seconds) / options.seconds).toFixed(2))])),
    rows_audited: results.reduce((sum, it) => sum + it.made.length, 0),
    wrong,
  };
}

/** @param {Awaited<ReturnType<typeof measure>>} run */
function print({ application, mode, all, prompt, kinds, ...rest }) {
  const line = (/** @type {string} */ title, /** @type {unknown[]} */ cells) =>
    console.log(title.padEnd(26) + cells.map((cell) => String(cell).padStart(9)).join(""));
  line(`${application}, ${mode}`, Object.keys(all));
  for (const [title, figures] of Object.entries({ all, "prompt clients": prompt, ...kinds })) {
    line(`  ${title}`, Object.values(figures));
  }
  for (const [title, value] of Object.entries(rest)) console.log(`  ${title}: ${JSON.stringify(value)}`);
}

function startServer() {
  if (options.postgres) return startPostgres(options.postgres, options.clients);
  const { binary, latency } = options;
  const settings = { binary, latency, suffix: "", mode: options.serial ? "serial" : undefined };
  return startFencepost(/** @type {Parameters<typeof startFencepost>[0]} */ (settings));
}

if (options.help) {
  console.log(options.usage);
  process.exit();
}
for (const name of options.names) {
  for (const mode of options.modes) {
    const server = await startServer();
    const run = await measure(server, name, mode).finally(server.stop);
    if (options.json) console.log(JSON.stringify(run));
    else print(run);
    if (Object.keys(run.wrong).length > 0) process.exitCode = 1;
  }
}
