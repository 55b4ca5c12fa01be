// Cloudflare's workerd as a peer: three instances in its cluster mode, on the stand-in for S3.
// A shop is a Durable Object, whose answers wait until its commits are in the bucket.

import { spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import net from "node:net";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { lightFetch } from "./light-fetch.js";
import { cpuSecondsOf, listen, stop } from "./servers.js";

/** @typedef {import("node:child_process").ChildProcess} ChildProcess */

const INSTANCES = 3;
const PROJECT = fileURLToPath(new URL("worker", import.meta.url));

/**
 * @param {string} program @param {{binary: string, latency: string}} options
 * @returns {Promise<import("./servers.js").Server>}
 */
export async function startWorkerd(program, { binary, latency }) {
  const folder = mkdtempSync(`${tmpdir()}/fencepost-workerd-`);
  /** @type {ChildProcess[]} */
  const children = [];
  const stopAll = async () => {
    for (const child of children.toReversed()) await stop(child, "SIGKILL");
    rmSync(folder, { recursive: true });
  };
  const bucket = await freeAddress();
  const env = {
    PATH: process.env.PATH,
    AWS_ENDPOINT_URL: `http://${bucket}`,
    AWS_REGION: "us-east-1",
    AWS_ACCESS_KEY_ID: "workerd",
    AWS_SECRET_ACCESS_KEY: "any",
    WORKERD_CLUSTER_BUCKET: "s3://workerd/shops",
    WORKERD_CLUSTER_KEY: randomBytes(32).toString("hex"),
  };
  /** @param {string} command @param {string[]} args @param {string} probe Answers once it serves. */
  const start = async (command, args, probe) => {
    const child = spawn(command, args, { env, stdio: ["ignore", "ignore", "inherit"] });
    await once(child, "spawn");
    children.push(child);
    while (!(await fetch(probe).then((answer) => answer.ok, () => false))) {
      if (child.exitCode !== null || child.signalCode !== null) throw new Error(`${command} did not start`);
      await sleep(100);
    }
  };
  const urls = [];
  try {
    await start(binary, ["store", "--memory", "--listen", bucket, "--latency", latency], `http://${bucket}/_control/stats`);
    for (let place = 0; place < INSTANCES; place++) {
      const [tills, peers] = [await freeAddress(), await freeAddress()];
      const args = ["--cluster-addr", peers, "--socket-addr", `http=${tills}`, "--data-dir", `${folder}/${place}`];
      await start(program, ["serve", "--experimental", PROJECT, ...args], `http://${peers}/ready`);
      urls.push(`http://${tills}/shop`);
    }
  } catch (error) {
    await stopAll();
    throw error;
  }
  const cpu = () => children.slice(1).reduce((sum, child) => sum + cpuSecondsOf(`${child.pid}`), 0);
  return { urls, seconds: async () => ({ cpu: cpu() }), stop: stopAll };
}

/**
 * @param {string} url @param {() => Promise<unknown>} travel @param {boolean} usesOwnFetch
 * @returns {import("./drivers.js").Connection}
 */
export function toWorkerd(url, travel, usesOwnFetch) {
  /** @type {import("./drivers.js").Connection["batch"]} */
  const batch = async (statements) => {
    await travel();
    const request = new Request(url, { method: "POST", body: JSON.stringify(statements) });
    const answer = await (usesOwnFetch ? fetch : lightFetch)(request);
    if (!answer.ok) throw new Error(await answer.text());
    return answer.json();
  };
  return {
    batch,
    async run(sql, ...args) {
      const [rows, [{ changed }]] = await batch([{ sql, args }, { sql: "SELECT changes() AS changed", args: [] }]);
      return { rows, changed };
    },
    // Each request is a transaction, and workerd refuses the statements that would make one.
    script: (sql) => batch([{ sql: sql.replace(/^BEGIN;|COMMIT;$/g, "").trim(), args: [] }]),
    transact: () => Promise.reject(new Error("workerd has no transaction of several requests")),
    close() {},
  };
}

async function freeAddress() {
  const { server, port } = await listen(net.createServer());
  await once(server.close(), "close");
  return `127.0.0.1:${port}`;
}
