// A transport for libSQL's client that takes a fraction of the CPU of Node's fetch.

import net from "node:net";

/** Connections that have no request under way, by host and port. @type {Map<string, net.Socket[]>} */
const idle = new Map();

/**
 * Sends one request in HTTP/1.1. The answer must state its length, as a node's do.
 * @param {Request} request
 */
export async function lightFetch(request) {
  const [body, url] = [Buffer.from(await request.arrayBuffer()), new URL(request.url)];
  const pool = (idle.get(url.host) ?? []).filter((socket) => !socket.destroyed);
  idle.set(url.host, pool);
  const address = { host: url.hostname, port: Number(url.port), noDelay: true };
  // An error is followed by "close", which fails the request.
  const socket = pool.pop() ?? net.connect(address).on("error", () => {});
  const head =
    `${request.method} ${url.pathname} HTTP/1.1\r\nhost: ${url.host}\r\n` +
    `content-type: application/json\r\ncontent-length: ${body.length}\r\n\r\n`;
  socket.write(Buffer.concat([Buffer.from(head), body]));
  const { status, text } = await answerOn(socket);
  idle.get(url.host)?.push(socket);
  return {
    status,
    ok: status === 200,
    headers: new Map([["content-type", "application/json"]]),
    json: async () => JSON.parse(text),
    text: async () => text,
  };
}

/** @param {net.Socket} socket @returns {Promise<{status: number, text: string}>} */
function answerOn(socket) {
  return new Promise((resolve, reject) => {
    let received = Buffer.alloc(0);
    const onClose = () => reject(new Error("the connection was closed"));
    const onData = (/** @type {Buffer} */ part) => {
      received = Buffer.concat([received, part]);
      const bodyAt = received.indexOf("\r\n\r\n") + 4;
      if (bodyAt < 4) return;
      const head = received.toString("latin1", 0, bodyAt);
      if (received.length < bodyAt + Number(/content-length: (\d+)/i.exec(head)?.[1])) return;
      socket.off("data", onData).off("close", onClose);
      resolve({ status: Number(head.slice(9, 12)), text: received.toString("utf8", bodyAt) });
    };
    socket.on("data", onData).once("close", onClose);
  });
}
