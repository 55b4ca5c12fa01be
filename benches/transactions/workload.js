// What every workload has.

/**
 * @typedef {import("./drivers.js").Connection} Connection
 *
 * @typedef {object} Workload
 * @property {string} about
 * @property {(isPostgres: boolean) => string} schema
 * @property {(options: {unsorted: boolean}) => (db: Connection) => Promise<any>} draw
 *   Draws one transaction, which runs again after a conflict. It gives what its till was told.
 * @property {(db: Connection, told: any[]) => Promise<Record<string, number>>} audit
 *   Counts each kind of wrong result, given what the tills of all saved transactions were told.
 * @property {string[]} [polled] Tables whose ids a program follows with `WHERE id > last`.
 * @property {boolean} [isSqliteOnly]
 */

/** A whole number under `limit`. @param {number} limit */
export const pick = (limit) => Math.floor(Math.random() * limit);

/** Adds rows to a table, with `i` counting from 0. @param {string} table @param {number} rows @param {string} values */
export const fill = (table, rows, values) =>
  `WITH RECURSIVE numbers(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM numbers WHERE i + 1 < ${rows})
   INSERT INTO ${table} SELECT ${values} FROM numbers;`;

/** The first column of a query's first row. @param {{run: import("./drivers.js").Run}} on @param {string} sql @param {import("./drivers.js").Value[]} args */
export const value = async (on, sql, ...args) => Object.values((await on.run(sql, ...args)).rows[0] ?? {})[0];
