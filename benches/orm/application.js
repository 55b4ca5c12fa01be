// What every application has.

import { pick } from "../transactions/workload.js";

/**
 * @typedef {import("../transactions/drivers.js").Row} Row
 * @typedef {string | number | null} Value
 *
 * @typedef {object} Session One try of a transaction.
 * @property {(sql: string, ...args: Value[]) => Promise<Row[]>} all
 * @property {(sql: string, ...args: Value[]) => Promise<Row>} one The first row, if there is one.
 * @property {(sql: string, args: Value[]) => Promise<number>} insert Gives the id that it returns.
 * @property {string} forUpdate The clause that locks rows, where the database needs one.
 * @property {string} skipLocked The same for a queue.
 * @property {(table: string, id: number, value: number) => void} made Notes a new row for the audit.
 * @property {(isRight: boolean, what: string) => void} expect Checks that two reads agree.
 *
 * @typedef {object} Kind
 * @property {number} weight
 * @property {boolean} [isLone] Its statements run outside any transaction.
 * @property {(visit: Visit) => boolean} [when] Whether the user can do this now.
 * @property {(visit: Visit) => (db: Session) => Promise<Visit | void>} draw
 *   Draws the input once. The function may run again, and gives what changes in the visit.
 *
 * @typedef {Record<string, number>} Visit What a client remembers between transactions.
 *
 * @typedef {object} Application
 * @property {(id: string) => string} schema Given the type of a generated id.
 * @property {Record<string, Kind>} kinds
 * @property {Record<string, string>} ledgers
 *   Tables that start empty and only grow, each with the column whose value is given to `made`.
 * @property {Record<string, string>} invariants Queries that must find no row.
 */

export const now = () => new Date().toISOString().replace("T", " ").slice(0, -1);

/** @param {number} least @param {number} most */
export const between = (least, most) => least + pick(most - least + 1);

/** @param {number} count */
export const marks = (count) => Array(count).fill("?").join(", ");

/** @param {string} names With spaces between them. @param {(name: string) => string} write */
export const list = (names, write) => names.split(" ").map(write).join(", ");

/** An insert as Django and Rails write it. @param {string} table @param {Record<string, Value>[]} rows @param {string} returning @returns {[string, Value[]]} */
export function quotedInsert(table, rows, returning) {
  const names = Object.keys(rows[0]);
  const values = rows.map(() => `(${marks(names.length)})`).join(", ");
  const columns = names.map((name) => `"${name}"`).join(", ");
  return [`INSERT INTO "${table}" (${columns}) VALUES ${values} RETURNING ${returning}`, rows.flatMap(Object.values)];
}

/**
 * Runs an insert in a savepoint, and gives nothing if it would break a unique index.
 * @template T @param {Session} db @param {string} name @param {() => Promise<T>} insert
 */
export async function unlessDuplicate(db, name, insert) {
  await db.all(`SAVEPOINT ${name}`);
  try {
    const result = await insert();
    await db.all(`RELEASE SAVEPOINT ${name}`);
    return result;
  } catch (/** @type {any} */ error) {
    if (error.code !== "23505" && !/UNIQUE constraint/.test(error.message)) throw error;
    await db.all(`ROLLBACK TO SAVEPOINT ${name}`);
    return undefined;
  }
}
