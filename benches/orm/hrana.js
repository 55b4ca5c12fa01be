// libSQL's protocol, without its client, which takes more CPU than the nodes do.

import { setTimeout as sleep } from "node:timers/promises";

import { lightFetch } from "../transactions/light-fetch.js";

/** @typedef {Pick<import("../transactions/drivers.js").Connection, "run" | "transact">} Connection */

/** The applications have no fractions. @param {string | number | null} value */
const encode = (value) =>
  value === null ? { type: "null" } : { type: typeof value === "number" ? "integer" : "text", value: `${value}` };

/** @param {{type: string, value?: string}} cell */
const decode = ({ type, value }) => (type === "integer" ? Number(value) : (value ?? null));

/** @param {{cols: {name: string}[], rows: {type: string}[][], affected_row_count: number}} result */
const rowsOf = ({ cols, rows, affected_row_count }) => ({
  rows: rows.map((row) => Object.fromEntries(row.map((cell, place) => [cols[place].name, decode(cell)]))),
  changed: affected_row_count,
});

/** @param {{message: string, code: string}} error */
const failure = ({ message, code }) => Object.assign(new Error(message), { code });

const CLOSE = { type: "close" };

/** @param {string} url @param {number} rtt @param {string} begin @returns {Connection} */
export function toFencepost(url, rtt, begin) {
  /** @type {string | null} */
  let baton = null;

  /** Gives the result of the first request. @param {object[]} requests */
  async function send(...requests) {
    if (rtt) await sleep(rtt);
    const body = new TextEncoder().encode(JSON.stringify({ baton, requests }));
    const request = { method: "POST", url: `${url}v3/pipeline`, arrayBuffer: async () => body.buffer };
    const response = await lightFetch(/** @type {Request} */ (request));
    const answer = await response.json();
    baton = answer.baton ?? null;
    if (!response.ok) throw failure(answer);
    const [{ error, response: first }] = answer.results;
    if (error) throw failure(error);
    return first.result;
  }

  /** @param {string} sql @param {(string | number)[]} args */
  const execute = (sql, args = []) => ({ type: "execute", stmt: { sql, args: args.map(encode) } });

  /** BEGIN travels with the first statement, as in libSQL's client. @type {Connection["run"]} */
  async function runInside(sql, ...args) {
    if (baton) return rowsOf(await send(execute(sql, args)));
    const steps = [{ stmt: { sql: begin } }, { stmt: execute(sql, args).stmt, condition: { type: "ok", step: 0 } }];
    const { step_errors, step_results } = await send({ type: "batch", batch: { steps } });
    const error = step_errors.find(Boolean);
    if (error) throw failure(error);
    return rowsOf(step_results[1]);
  }

  return {
    run: async (sql, ...args) => rowsOf(await send(execute(sql, args), CLOSE).finally(() => (baton = null))),
    async transact(work) {
      try {
        const result = await work(/** @type {Parameters<typeof work>[0]} */ ({ run: runInside }));
        await send(execute("COMMIT"), CLOSE);
        return result;
      } catch (error) {
        // Closing rolls back. It fails only if the node has dropped the session already.
        if (baton) await send(CLOSE).catch(() => {});
        throw error;
      } finally {
        baton = null;
      }
    },
  };
}
