// The command line.

import { parseArgs } from "node:util";

const USAGE = `Times interactive transactions from many tills on one shop, and audits what they saved.

  node benches/transactions/main.js [OPTION]... WORKLOAD...

Each workload runs on a new server, and prints one line of JSON. Without any, this lists them.
Its each_ms has one transaction's mean time, the nodes' CPU for it, its runs of SQL, and its waits.

  --binary PATH    The fencepost program, whose three nodes it starts [target/release/fencepost]
  --latency MS-MS  The time of a request to their bucket [20-80]
  --log MS-MS      Puts the log on three log buckets, whose requests take so long
  --suffix TEXT    Added to the shop's URL, such as unsaved/
  --mode MODE      Sets its transactions to serial or concurrent
  --spread         Tills use all three nodes, and not only the shop's home
  --own-fetch      Tills use Node's fetch, which takes more CPU than the nodes do
  --postgres DIR   Times the PostgreSQL whose programs are there, with commits of 50 ms
  --workerd PATH   Times three instances of that workerd on the same bucket. It runs only "batch".
  --tills N        Each begins its next transaction when the last has ended [40]
  --rtt MS         The round trip from a till to the server [0]
  --near N         So many of the tills have no such round trip [0]
  --stalling N     So many others are silent for 2 s before one COMMIT in ten [0]
  --deferred       Plain BEGIN, and not BEGIN IMMEDIATE
  --unsorted       Baskets are in any order, so locks on their rows can deadlock
  --uneven         One basket in 200 has up to 200 items, and not 10
  --stall S        One more session writes a row, and then is silent for so long
  --unpolled       No program polls for new ids, so the nodes' CPU is that of the tills alone
  --seconds S      How long to measure, after 2 s of warming up [10]
  --processes N    Among which the tills are divided [4]`;

/** @typedef {ReturnType<typeof parseOptions>} Options */

/** @param {string[]} args */
export function parseOptions(args) {
  const { values, positionals } = parseArgs({
    args,
    allowPositionals: true,
    options: {
      binary: { type: "string", default: "target/release/fencepost" },
      latency: { type: "string", default: "20-80" },
      log: { type: "string" },
      suffix: { type: "string", default: "" },
      mode: { type: "string" },
      spread: { type: "boolean", default: false },
      "own-fetch": { type: "boolean", default: false },
      postgres: { type: "string" },
      workerd: { type: "string" },
      tills: { type: "string", default: "40" },
      rtt: { type: "string", default: "0" },
      near: { type: "string", default: "0" },
      stalling: { type: "string", default: "0" },
      uneven: { type: "boolean", default: false },
      deferred: { type: "boolean", default: false },
      unsorted: { type: "boolean", default: false },
      unpolled: { type: "boolean", default: false },
      stall: { type: "string", default: "0" },
      seconds: { type: "string", default: "10" },
      processes: { type: "string", default: "4" },
      help: { type: "boolean", default: false },
    },
  });
  /** @param {"tills" | "rtt" | "near" | "stalling" | "stall" | "seconds" | "processes"} name @param {number} least */
  const count = (name, least) => {
    const number = Number(values[name]);
    if (Number.isInteger(number) && number >= least) return number;
    throw new Error(`--${name} takes a whole number from ${least}, not "${values[name]}"`);
  };
  return {
    ...values,
    usage: USAGE,
    workloads: positionals,
    tills: count("tills", 1),
    rtt: count("rtt", 0),
    near: count("near", 0),
    stalling: count("stalling", 0),
    stall: count("stall", 0),
    seconds: count("seconds", 1),
    processes: count("processes", 1),
  };
}
