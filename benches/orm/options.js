// The command line.

import { parseArgs } from "node:util";

import { APPLICATIONS } from "./applications.js";

const USAGE = `Times applications that send the SQL of ORMs, and audits what they saved.

  node benches/orm/main.js [OPTION]... [shop] [bookings] [helpdesk]

Each application runs in each mode on a new server. Without a name, all three run.

  --binary PATH    The fencepost program, whose three nodes it starts [target/release/fencepost]
  --latency MS-MS  The time of a request to their bucket [20-80]
  --serial         Sets the volume's transactions to serial
  --postgres DIR   Times the PostgreSQL whose programs are there, with slow commits
  --mode MODE      deferred or immediate; for PostgreSQL, read-committed or serializable [both]
  --clients N      Each begins its next transaction when the last has ended [40]
  --distant N      So many of them have round trips, spread evenly over 10-60 ms [0]
  --pausing N      So many others are silent for 1-3 s inside up to one transaction in five [0]
  --warm-up S      How long to run before measuring [3]
  --seconds S      How long to measure [10]
  --processes N    Among which the clients are divided [2]
  --json           Prints one line of JSON for each run, and no table`;

/** @param {string[]} args */
export function parseOptions(args) {
  const { values, positionals } = parseArgs({
    args,
    allowPositionals: true,
    options: {
      binary: { type: "string", default: "target/release/fencepost" },
      latency: { type: "string", default: "20-80" },
      serial: { type: "boolean", default: false },
      postgres: { type: "string" },
      mode: { type: "string" },
      clients: { type: "string", default: "40" },
      distant: { type: "string", default: "0" },
      pausing: { type: "string", default: "0" },
      "warm-up": { type: "string", default: "3" },
      seconds: { type: "string", default: "10" },
      processes: { type: "string", default: "2" },
      json: { type: "boolean", default: false },
      help: { type: "boolean", default: false },
    },
  });
  /** @param {"clients" | "distant" | "pausing" | "warm-up" | "seconds" | "processes"} name @param {number} least */
  const count = (name, least) => {
    const number = Number(values[name]);
    if (Number.isInteger(number) && number >= least) return number;
    throw new Error(`--${name} takes a whole number from ${least}, not "${values[name]}"`);
  };
  /** @param {string[]} chosen @param {string[]} known */
  const among = (chosen, known) => {
    const unknown = chosen.find((it) => !known.includes(it));
    if (unknown) throw new Error(`"${unknown}" is not one of ${known.join(", ")}`);
    return chosen.length > 0 ? chosen : known;
  };
  const [clients, distant, pausing] = [count("clients", 1), count("distant", 0), count("pausing", 0)];
  if (distant + pausing > clients) throw new Error("--distant and --pausing add up to more than --clients");
  const modes = values.postgres ? ["read-committed", "serializable"] : ["deferred", "immediate"];
  return {
    ...values,
    usage: USAGE,
    names: among(positionals, Object.keys(APPLICATIONS)),
    modes: among(values.mode ? [values.mode] : [], modes),
    clients,
    distant,
    pausing,
    warmUp: count("warm-up", 0),
    seconds: count("seconds", 1),
    processes: count("processes", 1),
  };
}
