// The drivers of all servers, behind one interface. Each request first waits for the till's round trip.

import { setTimeout as sleep } from "node:timers/promises";
import { createClient } from "@libsql/client";
import pg from "pg";

import { lightFetch } from "./light-fetch.js";
import { toWorkerd } from "./workerd.js";

/**
 * @typedef {string | number} Value
 * @typedef {Record<string, any>} Row
 * @typedef {{sql: string, args: Value[]}} Statement
 * @typedef {(sql: string, ...args: Value[]) => Promise<{rows: Row[], changed: number}>} Run
 *
 * @typedef {object} Transaction
 * @property {Run} run
 * @property {(sql: string, ...args: Value[]) => Promise<Row>} lock Reads a row that it will write.
 * @property {(sql: string) => Promise<Row>} take The same for the first row of a queue that nobody else has.
 *
 * @typedef {object} Connection
 * @property {Run} run One statement, outside any transaction.
 * @property {(sql: string) => Promise<unknown>} script
 * @property {<T>(work: (tx: Transaction) => Promise<T>) => Promise<T>} transact
 * @property {(statements: Statement[]) => Promise<Row[][]>} batch A transaction in one request.
 * @property {() => unknown} close
 *
 * @typedef {{rtt: number, deferred: boolean, "own-fetch": boolean, workerd?: string}} Settings
 */

/** @param {string} url @param {Settings} settings @returns {Promise<Connection>} */
export async function connect(url, settings) {
  const travel = async () => settings.rtt && (await sleep(settings.rtt));
  if (settings.workerd) return toWorkerd(url, travel, settings["own-fetch"]);
  return url.startsWith("postgres:") ? toPostgres(url, travel) : toFencepost(url, travel, settings);
}

/** Whether a transaction failed for a rival, and so saved nothing. @param {any} error */
export function isConflict(error) {
  return /BUSY|^40/.test(error.code ?? "");
}

/** @param {string} url @param {() => Promise<unknown>} travel @param {Settings} settings @returns {Connection} */
function toFencepost(url, travel, settings) {
  const client = createClient({ url, fetch: settings["own-fetch"] ? undefined : lightFetch });
  /** @param {Pick<import("@libsql/client").Transaction, "execute">} on @returns {Run} */
  const runner = (on) => async (sql, ...args) => {
    await travel();
    const { rows, rowsAffected } = await on.execute({ sql, args });
    return { rows, changed: rowsAffected };
  };
  return {
    run: runner(client),
    script: (sql) => client.executeMultiple(sql),
    close: () => client.close(),
    async batch(statements) {
      await travel();
      return (await client.batch(statements, "write")).map((result) => result.rows);
    },
    async transact(work) {
      const open = await client.transaction(settings.deferred ? "deferred" : "write");
      const run = runner(open);
      try {
        const lock = async (/** @type {Parameters<Run>} */ ...it) => (await run(...it)).rows[0];
        const result = await work({ run, lock, take: lock });
        await travel();
        await open.commit();
        return result;
      } finally {
        open.close();
      }
    },
  };
}

/** @param {string} url @param {() => Promise<unknown>} travel @returns {Promise<Connection>} */
async function toPostgres(url, travel) {
  pg.types.setTypeParser(pg.types.builtins.INT8, Number);
  const client = new pg.Client(url);
  await client.connect();
  /** Each statement is prepared once, under a name. @type {Map<string, string>} */
  const names = new Map();
  /** @type {Run} */
  const run = async (sql, ...values) => {
    const name = names.get(sql) ?? `s${names.size}`;
    names.set(sql, name);
    let place = 0;
    await travel();
    const result = await client.query({ name, text: sql.replace(/\?/g, () => `$${++place}`), values });
    return { rows: result.rows, changed: result.rowCount ?? 0 };
  };
  return {
    run,
    script: (sql) => client.query(sql),
    close: () => client.end(),
    batch: () => Promise.reject(new Error("PostgreSQL's driver has no batches")),
    async transact(work) {
      // libSQL's client sends BEGIN with the first statement, so this makes no round trip either.
      await client.query("BEGIN");
      try {
        const lock = async (/** @type {string} */ sql, /** @type {Value[]} */ ...args) =>
          (await run(`${sql} FOR UPDATE`, ...args)).rows[0];
        const take = async (/** @type {string} */ sql) => (await run(`${sql} FOR UPDATE SKIP LOCKED`)).rows[0];
        const result = await work({ run, lock, take });
        await run("COMMIT");
        return result;
      } catch (error) {
        await client.query("ROLLBACK");
        throw error;
      }
    },
  };
}
