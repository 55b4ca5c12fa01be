// Runs the same servers for tills in another language. It takes its options as JSON, and prints
// the addresses. It answers each line of its input with the nodes' CPU, and stops at the end.

import { createInterface } from "node:readline";
import { delayingProxy, listen, startFencepost, startPostgres } from "./servers.js";

const options = JSON.parse(process.argv[2]);
const server = await (options.postgres
  ? startPostgres(options.postgres, options.tills)
  : startFencepost(options));

const near = server.urls.map((url) => Number(new URL(url).port));
const proxied = async (/** @type {number} */ port) =>
  (await listen(delayingProxy(port, options.rtt / 2))).port;
const far = options.rtt ? await Promise.all(near.map(proxied)) : near;
console.log(JSON.stringify({ near, far }));

for await (const _ of createInterface(process.stdin)) console.log((await server.seconds()).cpu ?? 0);
await server.stop();
process.exit();
