// Runs inside workerd. A request's path names a shop, and its body is the statements of one transaction.

/**
 * The few parts of workerd's interface that this uses.
 * @typedef {{exec: (sql: string, ...args: unknown[]) => {toArray: () => unknown[]}}} Sql
 * @typedef {{storage: {sql: Sql, transactionSync: <T>(work: () => T) => T}}} State
 * @typedef {{exports: {Shop: {getByName: (name: string) => Pick<Shop, "fetch">}}}} Context
 */

export class Shop {
  /** @param {State} state */
  constructor({ storage }) {
    this.storage = storage;
  }

  /** @param {Request} request */
  async fetch(request) {
    const statements = /** @type {{sql: string, args: unknown[]}[]} */ (await request.json());
    const run = () => statements.map(({ sql, args }) => this.storage.sql.exec(sql, ...args).toArray());
    return Response.json(this.storage.transactionSync(run));
  }
}

export default {
  /** @param {Request} request @param {unknown} _bindings @param {Context} context */
  fetch: (request, _bindings, context) => context.exports.Shop.getByName(new URL(request.url).pathname).fetch(request),
};
