// Rooms and tickets at a conference centre, in the SQL of SQLAlchemy's unit of work.
// A session begins a transaction even to read. A flush writes whole values, table by table, parents first.

import { fill, pick, zipf } from "../transactions/workload.js";
import { between, list, marks, now, unlessDuplicate } from "./application.js";

/** @typedef {import("./application.js").Session} Session @typedef {import("./application.js").Value} Value */

const [GUESTS, ROOMS, EVENTS, SEATS, DAYS, CREDIT] = [5000, 300, 60, 1000, 365, 200000];
const [guestRank, roomRank, eventRank] = [zipf(GUESTS, 0.6), zipf(ROOMS, 0.8), zipf(EVENTS, 0.9)];
const anyGuest = () => 1 + ((guestRank() * 617) % GUESTS);

/** @type {Record<string, string>} */
const COLUMNS = {
  guests: "id email balance",
  rooms: "id name floor rate",
  events: "id title price seats_left",
  seats: "id event_id number guest_id",
  reservations: "id room_id guest_id first_day last_day price status",
  entries: "id guest_id amount reason created_at",
};

/** @param {string} table */
const select = (table) => `SELECT ${list(COLUMNS[table], (name) => `${table}.${name}`)} \nFROM ${table} \nWHERE`;
/** @param {Session} db @param {string} table @param {number} id */
const get = (db, table, id, lock = "") => db.one(`${select(table)} ${table}.id = ?${lock}`, id);
/** @param {Session} db @param {string} table @param {Record<string, Value>} row */
const add = (db, table, row) => {
  const names = Object.keys(row);
  return db.insert(`INSERT INTO ${table} (${names.join(", ")}) VALUES (${marks(names.length)}) RETURNING id`, Object.values(row));
};
/** @param {Session} db @param {string} table @param {number} id @param {string} column @param {Value} value */
const set = (db, table, id, column, value) => db.all(`UPDATE ${table} SET ${column}=? WHERE ${table}.id = ?`, value, id);

/** @param {Session} db @param {import("./application.js").Row} guest @param {number} amount @param {string} reason */
async function credit(db, guest, amount, reason) {
  await set(db, "guests", guest.id, "balance", guest.balance + amount);
  db.made("entries", await add(db, "entries", { guest_id: guest.id, amount, reason, created_at: now() }), amount);
}

const OVERLAPS = "reservations.status = ? AND reservations.first_day <= ? AND reservations.last_day >= ?";

/** @type {import("./application.js").Application["kinds"]} */
const kinds = {
  event_page: { weight: 20, isLone: true, draw: () => async (db) => void (await get(db, "events", 1 + eventRank())) },
  search_rooms: {
    weight: 15,
    draw: () => {
      const [floor, day] = [Math.floor(roomRank() / 10), pick(DAYS)];
      const taken = `SELECT 1 \nFROM reservations \nWHERE rooms.id = reservations.room_id AND ${OVERLAPS}`;
      const sql = `${select("rooms")} rooms.floor = ? AND NOT (EXISTS (${taken})) ORDER BY rooms.rate\n LIMIT ? OFFSET ?`;
      return async (db) => void (await db.all(sql, floor, "booked", day + 2, day, 5, 0));
    },
  },
  book_room: {
    weight: 20,
    draw: () => {
      const [guest_id, room_id, first_day, nights] = [anyGuest(), 1 + roomRank(), pick(DAYS), between(1, 4)];
      const last_day = first_day + nights - 1;
      return async (db) => {
        const room = await get(db, "rooms", room_id, db.forUpdate);
        const clashes = `${select("reservations")} reservations.room_id = ? AND ${OVERLAPS}\n LIMIT ? OFFSET ?`;
        if (await db.one(clashes, room_id, "booked", last_day, first_day, 1, 0)) return undefined;
        const [guest, price] = [await get(db, "guests", guest_id, db.forUpdate), room.rate * nights];
        if (guest.balance < price) return undefined;
        await credit(db, guest, -price, "room");
        const reservation = await add(db, "reservations", { room_id, guest_id, first_day, last_day, price, status: "booked" });
        db.made("reservations", reservation, guest_id);
        return { reservation };
      };
    },
  },
  cancel_room: {
    weight: 5,
    when: (visit) => visit.reservation > 0,
    draw: ({ reservation: id }) => async (db) => {
      const reservation = await get(db, "reservations", id, db.forUpdate);
      db.expect(reservation.status === "booked", "an acknowledged reservation is booked");
      await credit(db, await get(db, "guests", reservation.guest_id, db.forUpdate), reservation.price, "room");
      await set(db, "reservations", id, "status", "cancelled");
      return { reservation: 0 };
    },
  },
  buy_tickets: {
    weight: 15,
    draw: () => {
      const [guest_id, event_id, count] = [anyGuest(), 1 + eventRank(), between(1, 4)];
      return async (db) => {
        const event = await get(db, "events", event_id, db.forUpdate);
        if (event.seats_left < count) return;
        const guest = await get(db, "guests", guest_id, db.forUpdate);
        if (guest.balance < event.price * count) return;
        const free = `${select("seats")} seats.event_id = ? AND seats.guest_id IS NULL ORDER BY seats.number\n LIMIT ? OFFSET ?`;
        const seats = await db.all(free, event_id, count, 0);
        db.expect(seats.length === count, "the seats that are left are free");
        await set(db, "events", event_id, "seats_left", event.seats_left - count);
        await credit(db, guest, -event.price * count, "tickets");
        for (const seat of seats) await set(db, "seats", seat.id, "guest_id", guest_id);
      };
    },
  },
  follow_event: {
    weight: 5,
    draw: () => {
      const row = { event_id: 1 + eventRank(), guest_id: anyGuest() };
      return async (db) => {
        await get(db, "guests", row.guest_id);
        const id = await unlessDuplicate(db, "sa_savepoint_1", () => add(db, "followers", row));
        if (id) db.made("followers", id, row.guest_id);
      };
    },
  },
  top_up: {
    weight: 6,
    draw: () => {
      const [id, amount] = [anyGuest(), 1000 * between(5, 50)];
      return async (db) => credit(db, await get(db, "guests", id, db.forUpdate), amount, "top-up");
    },
  },
  give_credit: {
    weight: 4,
    draw: () => {
      const [from, amount] = [anyGuest(), 100 * between(1, 20)];
      const to = 1 + ((from + pick(GUESTS - 1)) % GUESTS);
      return async (db) => {
        const guests = await db.all(`${select("guests")} guests.id IN (?, ?) ORDER BY guests.id${db.forUpdate}`, from, to);
        if (guests.some((guest) => guest.id === from && guest.balance < amount)) return;
        for (const guest of guests) await credit(db, guest, guest.id === from ? -amount : amount, "gift");
      };
    },
  },
  statement: {
    weight: 10,
    draw: () => {
      const id = anyGuest();
      return async (db) => {
        const guest = await get(db, "guests", id);
        const entries = await db.all(`${select("entries")} ? = entries.guest_id`, id);
        const balance = entries.reduce((sum, entry) => sum + entry.amount, CREDIT);
        // At READ COMMITTED, the second query may see newer entries.
        if (!db.forUpdate) db.expect(guest.balance === balance, "a statement adds up");
      };
    },
  },
};

/** @type {import("./application.js").Application} */
export const bookings = {
  kinds,
  schema: (id) => `
    CREATE TABLE guests (id ${id}, email TEXT NOT NULL UNIQUE, balance INTEGER CHECK (balance >= 0));
    CREATE TABLE rooms (id ${id}, name TEXT NOT NULL UNIQUE, floor INTEGER, rate INTEGER);
    CREATE TABLE events (id ${id}, title TEXT, price INTEGER, seats_left INTEGER);
    CREATE TABLE seats (id ${id}, event_id INTEGER REFERENCES events (id), number INTEGER,
      guest_id INTEGER REFERENCES guests (id), UNIQUE (event_id, number));
    CREATE TABLE reservations (id ${id}, room_id INTEGER REFERENCES rooms (id), guest_id INTEGER REFERENCES guests (id),
      first_day INTEGER, last_day INTEGER, price INTEGER, status TEXT);
    CREATE TABLE entries (id ${id}, guest_id INTEGER REFERENCES guests (id), amount INTEGER, reason TEXT, created_at TEXT);
    CREATE TABLE followers (id ${id}, event_id INTEGER REFERENCES events (id), guest_id INTEGER REFERENCES guests (id),
      UNIQUE (event_id, guest_id));
    CREATE INDEX ix_rooms_floor ON rooms (floor);
    CREATE INDEX ix_reservations_room_id ON reservations (room_id, first_day);
    CREATE INDEX ix_reservations_guest_id ON reservations (guest_id);
    CREATE INDEX ix_entries_guest_id ON entries (guest_id);
    ${fill("guests (email, balance)", GUESTS, `'guest' || i || '@example.com', ${CREDIT}`)}
    ${fill("rooms (name, floor, rate)", ROOMS, "'Room ' || i, i / 10, 600 + i * 37 % 900")}
    ${fill("events (title, price, seats_left)", EVENTS, `'Event ' || i, 150 + i * 13 % 400, ${SEATS}`)}
    ${fill("seats (event_id, number)", EVENTS * SEATS, `1 + i / ${SEATS}, i % ${SEATS}`)}`,
  ledgers: { entries: "amount", reservations: "guest_id", followers: "guest_id" },
  invariants: {
    "no room is booked twice": `SELECT a.id FROM reservations a JOIN reservations b ON a.room_id = b.room_id AND a.id < b.id
      WHERE a.status = 'booked' AND b.status = 'booked' AND a.first_day <= b.last_day AND b.first_day <= a.last_day`,
    "balances match entries": `SELECT id FROM guests g
      WHERE balance <> ${CREDIT} + (SELECT coalesce(sum(amount), 0) FROM entries WHERE guest_id = g.id)`,
    "free seats are counted": `SELECT id FROM events e
      WHERE seats_left <> (SELECT count(*) FROM seats WHERE event_id = e.id AND guest_id IS NULL)`,
    "guests paid for what they have": `SELECT guest_id FROM (
      SELECT guest_id, amount FROM entries WHERE reason IN ('room', 'tickets')
      UNION ALL SELECT guest_id, price FROM reservations WHERE status = 'booked'
      UNION ALL SELECT guest_id, price FROM seats JOIN events ON events.id = event_id WHERE guest_id IS NOT NULL
      ) AS owed GROUP BY guest_id HAVING sum(amount) <> 0`,
    "gifts add up": "SELECT reason FROM entries WHERE reason = 'gift' GROUP BY reason HAVING sum(amount) <> 0",
  },
};
