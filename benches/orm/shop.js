// A web shop, in the SQL of Django.

import { randomUUID } from "node:crypto";

import { fill, pick, zipf } from "../transactions/workload.js";
import { between, list, marks, now, quotedInsert, unlessDuplicate } from "./application.js";

/** @typedef {import("./application.js").Session} Session @typedef {import("./application.js").Value} Value */

const [USERS, PRODUCTS, CATEGORIES, COUPONS, STOCK] = [20000, 2000, 40, 20, 5000];
const [productRank, couponRank, categoryRank] = [zipf(PRODUCTS, 0.9), zipf(COUPONS, 1.2), zipf(CATEGORIES, 1)];
// Best sellers are not neighbours in the table.
const anyProduct = () => 1 + ((productRank() * 617) % PRODUCTS);

/** @type {Record<string, string>} */
const FIELDS = {
  auth_user: "id username email last_login points",
  shop_product: "id sku name category_id price stock updated_at",
  shop_cart: "id user_id updated_at",
  shop_cartitem: "id cart_id product_id quantity",
  shop_coupon: "id code percent times_used max_uses",
  shop_order: "id number user_id coupon_id discount total status created_at",
  shop_orderline: "id order_id product_id quantity price",
};

/** @param {string} table @param {string} names */
const where = (table, names) => {
  const tests = names.split(" ").map((name) => `"${table}"."${name}" = ?`);
  return `WHERE ${tests.length > 1 ? `(${tests.join(" AND ")})` : tests[0]}`;
};
/** @param {string} table */
const select = (table) => `SELECT ${list(FIELDS[table], (name) => `"${table}"."${name}"`)} FROM "${table}"`;
/** @param {Session} db @param {string} table @param {Record<string, Value>} by */
const get = (db, table, by, lock = "") =>
  db.one(`${select(table)} ${where(table, Object.keys(by).join(" "))} LIMIT 21${lock}`, ...Object.values(by));
/** @param {Session} db @param {string} table @param {Record<string, Value>} row */
const create = (db, table, row) => db.insert(...quotedInsert(table, [row], `"${table}"."id"`));
/** @param {Session} db @param {string} table @param {Record<string, Value>} row */
const save = (db, table, { id, ...fields }) => {
  const changes = Object.keys(fields).map((name) => `"${name}" = ?`);
  return db.all(`UPDATE "${table}" SET ${changes.join(", ")} ${where(table, "id")}`, ...Object.values(fields), id);
};
/** An update with F(). @param {Session} db @param {string} table @param {number} id @param {string} field @param {number} by */
const add = (db, table, id, field, by) =>
  db.all(`UPDATE "${table}" SET "${field}" = ("${table}"."${field}" + ?) ${where(table, "id")}`, by, id);

let savepoints = 0;

/** @param {Session} db @param {string} table @param {Record<string, Value>} by @param {Record<string, Value>} defaults @returns {Promise<number>} */
async function getOrCreate(db, table, by, defaults) {
  const found = await get(db, table, by);
  if (found) return found.id;
  // Django never uses a savepoint's name twice.
  const name = `"s${process.pid}_x${++savepoints}"`;
  const id = await unlessDuplicate(db, name, () => create(db, table, { ...by, ...defaults }));
  return id ?? (await get(db, table, by)).id;
}

/** @param {Session} db @param {number} order_id @param {number} amount */
async function pay(db, order_id, amount) {
  db.made("shop_payment", await create(db, "shop_payment", { order_id, amount, created_at: now() }), amount);
}

/** @param {Session} db @param {number} user_id @param {string | undefined} code */
async function checkOut(db, user_id, code) {
  const cart = await get(db, "shop_cart", { user_id }, db.forUpdate);
  const items = await db.all(`${select("shop_cartitem")} ${where("shop_cartitem", "cart_id")}`, cart.id);
  if (items.length === 0) return 0;
  const products = await db.all(
    `${select("shop_product")} WHERE "shop_product"."id" IN (${marks(items.length)}) ORDER BY "shop_product"."id" ASC${db.forUpdate}`,
    ...items.map((item) => item.product_id),
  );
  const lines = products
    .map((product) => ({ product, quantity: items.find((item) => item.product_id === product.id)?.quantity }))
    .filter(({ product, quantity }) => product.stock >= quantity);
  if (lines.length === 0) return 0;
  const offered = code ? await get(db, "shop_coupon", { code }, db.forUpdate) : undefined;
  const coupon = offered && offered.times_used < offered.max_uses ? offered : undefined;
  if (coupon) await add(db, "shop_coupon", coupon.id, "times_used", 1);
  const gross = lines.reduce((sum, { product, quantity }) => sum + product.price * quantity, 0);
  const discount = Math.floor((gross * (coupon?.percent ?? 0)) / 100);
  const total = gross - discount;
  const order = { number: randomUUID(), user_id, coupon_id: coupon?.id ?? null, discount, total, status: "new" };
  const order_id = await create(db, "shop_order", { ...order, created_at: now() });
  db.made("shop_order", order_id, user_id);
  const rows = lines.map(({ product, quantity }) => ({ order_id, product_id: product.id, quantity, price: product.price }));
  await db.insert(...quotedInsert("shop_orderline", rows, `"shop_orderline"."id"`));
  for (const { product, quantity } of lines) {
    await save(db, "shop_product", { id: product.id, stock: product.stock - quantity, updated_at: now() });
  }
  await pay(db, order_id, total);
  await save(db, "shop_order", { id: order_id, status: "paid" });
  await add(db, "auth_user", user_id, "points", total);
  await db.all(`DELETE FROM "shop_cartitem" ${where("shop_cartitem", "cart_id")}`, cart.id);
  return order_id;
}

/** @type {import("./application.js").Application["kinds"]} */
const kinds = {
  browse: {
    weight: 30,
    isLone: true,
    draw: () => async (db) => {
      const [filter, category] = [where("shop_product", "category_id"), categoryRank()];
      await db.all(`SELECT COUNT(*) AS "__count" FROM "shop_product" ${filter}`, category);
      await db.all(`${select("shop_product")} ${filter} ORDER BY "shop_product"."price" ASC LIMIT 12`, category);
    },
  },
  sign_in: {
    weight: 5,
    isLone: true,
    when: (visit) => !visit.hasItems,
    draw: () => async (db) => {
      const { id } = await get(db, "auth_user", { username: `user${pick(USERS)}` });
      await save(db, "auth_user", { id, last_login: now() });
      return { user: id };
    },
  },
  add_to_cart: {
    weight: 28,
    draw: ({ user = between(1, USERS) }) => {
      const [product_id, quantity] = [anyProduct(), between(1, 3)];
      return async (db) => {
        await get(db, "shop_product", { id: product_id });
        const cart_id = await getOrCreate(db, "shop_cart", { user_id: user }, { updated_at: now() });
        await save(db, "shop_cart", { id: cart_id, user_id: user, updated_at: now() });
        const item = await getOrCreate(db, "shop_cartitem", { cart_id, product_id }, { quantity: 0 });
        await add(db, "shop_cartitem", item, "quantity", quantity);
        return { user, hasItems: 1 };
      };
    },
  },
  checkout: {
    weight: 18,
    when: (visit) => visit.hasItems > 0,
    draw: ({ user }) => {
      const code = pick(5) === 0 ? `SAVE${couponRank()}` : undefined;
      return async (db) => ({ order: await checkOut(db, user, code), buyer: user, user: between(1, USERS), hasItems: 0 });
    },
  },
  order_history: {
    weight: 8,
    when: (visit) => visit.buyer > 0,
    draw: ({ buyer }) => async (db) => {
      const newest = `ORDER BY "shop_order"."created_at" DESC LIMIT 10`;
      const orders = await db.all(`${select("shop_order")} ${where("shop_order", "user_id")} ${newest}`, buyer);
      if (orders.length === 0) return;
      const filter = `WHERE "shop_orderline"."order_id" IN (${marks(orders.length)})`;
      const lines = await db.all(`${select("shop_orderline")} ${filter}`, ...orders.map((order) => order.id));
      const gross = orders.reduce((sum, order) => sum + order.total + order.discount, 0);
      db.expect(gross === lines.reduce((sum, line) => sum + line.price * line.quantity, 0), "orders match their lines");
    },
  },
  refund: {
    weight: 2,
    when: (visit) => visit.order > 0,
    draw: ({ order: id }) => async (db) => {
      const order = await get(db, "shop_order", { id }, db.forUpdate);
      db.expect(order.status === "paid", "an acknowledged order is paid");
      const filter = `${where("shop_orderline", "order_id")} ORDER BY "shop_orderline"."product_id" ASC`;
      for (const line of await db.all(`${select("shop_orderline")} ${filter}`, id)) {
        await add(db, "shop_product", line.product_id, "stock", line.quantity);
      }
      await pay(db, id, -order.total);
      await add(db, "auth_user", order.user_id, "points", -order.total);
      await save(db, "shop_order", { ...order, status: "refunded" });
      return { order: 0 };
    },
  },
  restock: {
    weight: 2,
    draw: () => {
      const [id, quantity] = [anyProduct(), between(20, 200)];
      return async (db) => {
        const product = await get(db, "shop_product", { id }, db.forUpdate);
        await save(db, "shop_product", { ...product, stock: product.stock + quantity, updated_at: now() });
        db.made("shop_delivery", await create(db, "shop_delivery", { product_id: id, quantity, created_at: now() }), quantity);
      };
    },
  },
};

/** @param {string} table */
const to = (table) => `BIGINT REFERENCES ${table} (id) DEFERRABLE INITIALLY DEFERRED`;

/** @type {import("./application.js").Application} */
export const shop = {
  kinds,
  schema: (id) => `
    CREATE TABLE auth_user (id ${id}, username TEXT NOT NULL UNIQUE, email TEXT, last_login TEXT, points INTEGER);
    CREATE TABLE shop_product (id ${id}, sku TEXT NOT NULL UNIQUE, name TEXT, category_id INTEGER, price INTEGER,
      stock INTEGER CHECK (stock >= 0), updated_at TEXT);
    CREATE TABLE shop_cart (id ${id}, user_id ${to("auth_user")} UNIQUE, updated_at TEXT);
    CREATE TABLE shop_cartitem (id ${id}, cart_id ${to("shop_cart")}, product_id ${to("shop_product")},
      quantity INTEGER, UNIQUE (cart_id, product_id));
    CREATE TABLE shop_coupon (id ${id}, code TEXT NOT NULL UNIQUE, percent INTEGER, times_used INTEGER, max_uses INTEGER);
    CREATE TABLE shop_order (id ${id}, number TEXT NOT NULL UNIQUE, user_id ${to("auth_user")},
      coupon_id ${to("shop_coupon")}, discount INTEGER, total INTEGER, status TEXT, created_at TEXT);
    CREATE TABLE shop_orderline (id ${id}, order_id ${to("shop_order")}, product_id ${to("shop_product")},
      quantity INTEGER, price INTEGER);
    CREATE TABLE shop_payment (id ${id}, order_id ${to("shop_order")}, amount INTEGER, created_at TEXT);
    CREATE TABLE shop_delivery (id ${id}, product_id ${to("shop_product")}, quantity INTEGER, created_at TEXT);
    ${Object.entries({
      product: ["category_id"],
      cartitem: ["cart_id", "product_id"],
      order: ["user_id", "coupon_id", "created_at"],
      orderline: ["order_id", "product_id"],
      payment: ["order_id"],
      delivery: ["product_id"],
    })
      .flatMap(([table, names]) => names.map((name) => `CREATE INDEX shop_${table}_${name} ON shop_${table} (${name});`))
      .join("\n")}
    ${fill("auth_user (username, email, points)", USERS, "'user' || i, 'user' || i || '@example.com', 0")}
    ${fill("shop_product (sku, name, category_id, price, stock)", PRODUCTS, `'SKU' || i, 'Product ' || i, i % ${CATEGORIES}, 199 + i * 37 % 5000, ${STOCK}`)}
    ${fill("shop_coupon (code, percent, times_used, max_uses)", COUPONS, "'SAVE' || i, 5 + i, 0, 100")}`,
  ledgers: { shop_order: "user_id", shop_payment: "amount", shop_delivery: "quantity" },
  invariants: {
    "stock adds up": `SELECT id FROM shop_product p WHERE stock <> ${STOCK}
      + (SELECT coalesce(sum(quantity), 0) FROM shop_delivery WHERE product_id = p.id)
      - (SELECT coalesce(sum(quantity), 0) FROM shop_orderline l JOIN shop_order o ON o.id = order_id
         WHERE product_id = p.id AND status = 'paid')`,
    "orders match their lines": `SELECT id FROM shop_order o
      WHERE total + discount <> (SELECT coalesce(sum(price * quantity), 0) FROM shop_orderline WHERE order_id = o.id)`,
    "payments match orders": `SELECT id FROM shop_order o WHERE CASE status WHEN 'paid' THEN total ELSE 0 END
      <> (SELECT coalesce(sum(amount), -1) FROM shop_payment WHERE order_id = o.id)`,
    "points match orders": `SELECT id FROM auth_user u
      WHERE points <> (SELECT coalesce(sum(total), 0) FROM shop_order WHERE user_id = u.id AND status = 'paid')`,
    "coupons are counted": `SELECT id FROM shop_coupon c
      WHERE times_used > max_uses OR times_used <> (SELECT count(*) FROM shop_order WHERE coupon_id = c.id)`,
  },
};
