// Starts the server under test on this machine.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { chownSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import net from "node:net";
import { tmpdir } from "node:os";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

/**
 * @typedef {object} Server
 * @property {string[]} urls The shop's. The first one that is used becomes its home.
 * @property {() => Promise<Record<string, number>>} seconds Where its nodes' time has gone so far.
 * @property {() => Promise<unknown>} stop
 */

/** Half of the time that a put takes on average in a bucket of 20-80 ms. */
const RECEIVER_DELAY_MS = 25;
const CLOCK_TICKS_PER_SECOND = 100;

/** @param {import("./options.js").Options} options @returns {Promise<Server>} */
export async function startFencepost({ binary, latency, log, suffix, mode }) {
  const args = ["dev", "--port", "0", "--latency", latency];
  if (log) args.push("--log-buckets", "3", "--log-latency", log);
  const dev = spawn(binary, args, { stdio: ["ignore", "pipe", "inherit"] });
  await once(dev, "spawn");
  /** @type {{url: string, pid: string}[]} */
  const nodes = [];
  const env = { ...process.env };
  for await (const line of createInterface(dev.stdout)) {
    for (const [, name, value] of line.matchAll(/ (AWS_\w+)=(\S+)/g)) env[name] = value;
    const [, url, pid] = /^node\S* +(\S+) +pid (\d+)/.exec(line) ?? [];
    if (url) nodes.push({ url, pid });
    if (line.includes("Ready")) break;
  }
  if (nodes.length === 0) throw new Error(`${binary} started no nodes`);
  if (mode) execFileSync(binary, ["transactions", mode, "--store", "s3://fencepost/dev"], { env });
  return {
    urls: nodes.map((node) => `${node.url}/v1/volumes/shop/sql/${suffix}`),
    seconds: () => secondsOf(nodes),
    stop: () => stop(dev, "SIGTERM"),
  };
}

/**
 * Its commits wait for a synchronous receiver of its log, which is as far away as a bucket.
 * @param {string} programs @param {number} connections @returns {Promise<Server>}
 */
export async function startPostgres(programs, connections) {
  const folder = mkdtempSync(`${tmpdir()}/fencepost-postgres-`);
  // PostgreSQL refuses to run as root.
  const id = (/** @type {string} */ flag) => Number(execFileSync("id", [flag, "postgres"]));
  const user = process.getuid?.() === 0 ? { uid: id("-u"), gid: id("-g") } : undefined;
  if (user) chownSync(folder, user.uid, user.gid);
  const as = { ...user, cwd: folder, stdio: /** @type {const} */ ("ignore") };
  execFileSync(`${programs}/initdb`, ["--auth=trust", "--username=postgres", "data"], as);

  const reserved = await listen(net.createServer());
  reserved.server.close();
  const settings = {
    port: reserved.port,
    listen_addresses: "127.0.0.1",
    unix_socket_directories: folder,
    max_connections: connections + 10,
    shared_buffers: "256MB",
    synchronous_standby_names: "pg_receivewal",
  };
  const flags = Object.entries(settings).map(([name, value]) => `--${name}=${value}`);
  const postgres = spawn(`${programs}/postgres`, ["-D", "data", ...flags], as);
  const at = (/** @type {number} */ port) => ["-h", "127.0.0.1", "-U", "postgres", "-p", `${port}`];
  const isReady = async () =>
    (await once(spawn(`${programs}/pg_isready`, at(reserved.port), as), "exit"))[0] === 0;
  while (!(await isReady())) {
    if (postgres.exitCode !== null) throw new Error("PostgreSQL did not start");
    await sleep(100);
  }
  const proxy = await listen(delayingProxy(reserved.port, RECEIVER_DELAY_MS));
  const receiving = [...at(proxy.port), "--directory=.", "--synchronous"];
  const receiver = spawn(`${programs}/pg_receivewal`, receiving, as);
  return {
    urls: [`postgres://postgres@127.0.0.1:${reserved.port}/postgres`],
    seconds: async () => ({}),
    async stop() {
      await stop(receiver, "SIGKILL");
      await stop(postgres, "SIGQUIT");
      proxy.server.close();
      rmSync(folder, { recursive: true });
    },
  };
}

/** @param {number} port @param {number} delayMs Each way. */
export function delayingProxy(port, delayMs) {
  return net.createServer({ noDelay: true }, (near) => {
    const far = net.connect({ host: "127.0.0.1", port, noDelay: true });
    for (const [from, to] of [[near, far], [far, near]]) {
      from.on("data", (data) => setTimeout(() => to.write(data), delayMs));
      from.on("close", () => to.destroy()).on("error", () => {});
    }
  });
}

/** @param {net.Server} server */
export async function listen(server) {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return { server, port: /** @type {net.AddressInfo} */ (server.address()).port };
}

/** @param {import("node:child_process").ChildProcess} child @param {NodeJS.Signals} signal */
export async function stop(child, signal) {
  if (child.kill(signal)) await once(child, "exit");
}

/**
 * Their CPU, the runs of SQL, and the waits for the turn and for each need of a concurrent transaction.
 * @param {{url: string, pid: string}[]} nodes
 */
async function secondsOf(nodes) {
  /** @type {Record<string, number>} */
  const seconds = { cpu: nodes.reduce((sum, node) => sum + cpuSecondsOf(node.pid), 0) };
  for (const { url } of nodes) {
    const metrics = await (await fetch(`${url}/metrics`)).text();
    const sums = metrics.matchAll(/^fencepost_sql_(run|turn|wait)\w*_seconds_sum(?:\{for="(\w+)"\})? (\S+)$/gm);
    for (const [, name, need = name, sum] of sums) seconds[need] = (seconds[need] ?? 0) + Number(sum);
  }
  return seconds;
}

/** @param {string} pid */
export function cpuSecondsOf(pid) {
  const fields = readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1].split(" ");
  return (Number(fields[11]) + Number(fields[12])) / CLOCK_TICKS_PER_SECOND;
}
