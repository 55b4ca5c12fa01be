// A help desk, in the SQL of Rails, with counter caches, touches, an audit table and a queue of jobs.

import { fill, pick, zipf } from "../transactions/workload.js";
import { between, now, quotedInsert, unlessDuplicate } from "./application.js";

/** @typedef {import("./application.js").Session} Session @typedef {import("./application.js").Value} Value */

const [COMPANIES, USERS, AGENTS, TICKETS, TAGS] = [200, 4000, 50, 4000, 30];
const [companyRank, ticketRank, tagRank] = [zipf(COMPANIES, 0.9), zipf(TICKETS, 0.8), zipf(TAGS, 1)];
const anyTicket = () => TICKETS - ticketRank();
const text = () => "It still does not work. ".repeat(between(1, 20));

/** @param {string} table @param {string} column */
const select = (table, column) => `SELECT "${table}".* FROM "${table}" WHERE "${table}"."${column}" = ?`;
/** @param {Session} db @param {string} table @param {number} id */
const find = (db, table, id, lock = "") => db.one(`${select(table, "id")} LIMIT ?${lock}`, id, 1);
/** @param {Session} db @param {string} table @param {Record<string, Value>} row */
const create = (db, table, row) => db.insert(...quotedInsert(table, [{ ...row, created_at: now(), updated_at: now() }], `"id"`));
/** @param {Session} db @param {string} table @param {number} id @param {Record<string, Value>} changed */
const update = (db, table, id, changed) => {
  const changes = [...Object.keys(changed), "updated_at"].map((name) => `"${name}" = ?`).join(", ");
  return db.all(`UPDATE "${table}" SET ${changes} WHERE "${table}"."id" = ?`, ...Object.values(changed), now(), id);
};
/** A counter cache with `touch: true`. @param {Session} db @param {string} table @param {number} id @param {string} counter @param {number} by */
const count = (db, table, id, counter, by) => {
  const change = `"${counter}" = COALESCE("${counter}", 0) ${by < 0 ? "-" : "+"} ?, "updated_at" = ?`;
  return db.all(`UPDATE "${table}" SET ${change} WHERE "${table}"."id" = ?`, Math.abs(by), now(), id);
};

/** @param {Session} db @param {number} ticket @param {string} action @param {object} changes */
async function audit(db, ticket, action, changes) {
  const newest = `SELECT MAX("audits"."version") AS version FROM "audits" WHERE "audits"."auditable_id" = ? AND "audits"."auditable_type" = ?`;
  const last = action === "create" ? 0 : (await db.one(newest, ticket, "Ticket")).version;
  const row = { auditable_id: ticket, auditable_type: "Ticket", action, audited_changes: JSON.stringify(changes) };
  db.made("audits", await create(db, "audits", { ...row, version: (last ?? 0) + 1 }), ticket);
}

/** @param {Session} db @param {number} ticket_id */
const enqueue = (db, ticket_id) => create(db, "jobs", { queue: "mailers", ticket_id, priority: pick(3), run_at: now() });

/** @type {import("./application.js").Application["kinds"]} */
const kinds = {
  inbox: {
    weight: 15,
    isLone: true,
    draw: () => async (db) => {
      const open = `${select("tickets", "company_id")} AND "tickets"."status" = ? ORDER BY "tickets"."updated_at" DESC LIMIT ?`;
      await db.all(open, 1 + companyRank(), "open", 10);
    },
  },
  show_ticket: {
    weight: 20,
    isLone: true,
    draw: () => async (db) => {
      const ticket = await find(db, "tickets", anyTicket());
      const comments = await db.all(`${select("comments", "ticket_id")} ORDER BY "comments"."id" DESC LIMIT ?`, ticket.id, 10);
      db.expect(comments.length >= Math.min(10, ticket.comments_count), "counted comments exist");
    },
  },
  open_ticket: {
    weight: 10,
    draw: () => {
      const [user_id, body] = [1 + companyRank() + COMPANIES * pick(USERS / COMPANIES), text()];
      return async (db) => {
        const { company_id } = await find(db, "users", user_id);
        await find(db, "companies", company_id);
        const row = { company_id, user_id, body, status: "open", comments_count: 0 };
        const ticket = await create(db, "tickets", row);
        await count(db, "companies", company_id, "tickets_count", 1);
        await audit(db, ticket, "create", row);
        await enqueue(db, ticket);
        return { ticket };
      };
    },
  },
  comment: {
    weight: 20,
    draw: (visit) => {
      const [ticket_id, user_id, body] = [(pick(3) === 0 && visit.ticket) || anyTicket(), between(1, USERS), text()];
      return async (db) => {
        const ticket = await find(db, "tickets", ticket_id);
        await find(db, "users", user_id);
        db.made("comments", await create(db, "comments", { ticket_id, user_id, body }), ticket_id);
        await count(db, "tickets", ticket_id, "comments_count", 1);
        await enqueue(db, ticket_id);
        await update(db, "companies", ticket.company_id, {});
      };
    },
  },
  assign: {
    weight: 7,
    draw: () => {
      const [id, agent_id] = [anyTicket(), between(1, AGENTS)];
      return async (db) => {
        const ticket = await find(db, "tickets", id, db.forUpdate);
        if (ticket.agent_id === agent_id) return;
        await find(db, "agents", agent_id);
        await audit(db, id, "update", { agent_id: [ticket.agent_id, agent_id] });
        await update(db, "tickets", id, { agent_id });
        await count(db, "agents", agent_id, "tickets_count", 1);
        if (ticket.agent_id) await count(db, "agents", ticket.agent_id, "tickets_count", -1);
        await update(db, "companies", ticket.company_id, {});
      };
    },
  },
  close_or_reopen: {
    weight: 6,
    draw: () => {
      const id = anyTicket();
      return async (db) => {
        const ticket = await find(db, "tickets", id, db.forUpdate);
        const status = ticket.status === "open" ? "closed" : "open";
        await audit(db, id, "update", { status: [ticket.status, status] });
        await update(db, "tickets", id, { status });
        await update(db, "companies", ticket.company_id, {});
      };
    },
  },
  tag: {
    weight: 5,
    draw: () => {
      const [ticket_id, name] = [anyTicket(), `tag${tagRank()}`];
      return async (db) => {
        const { id: tag_id } = await db.one(`${select("tags", "name")} LIMIT ?`, name, 1);
        await unlessDuplicate(db, "active_record_1", async () => {
          db.made("taggings", await create(db, "taggings", { ticket_id, tag_id }), ticket_id);
          await count(db, "tags", tag_id, "taggings_count", 1);
        });
      };
    },
  },
  run_jobs: {
    weight: 7,
    draw: () => async (db) => {
      const due = `${select("jobs", "queue")} AND (run_at <= ?) ORDER BY "jobs"."priority" ASC, "jobs"."run_at" ASC LIMIT ?`;
      for (const job of await db.all(due + db.skipLocked, "mailers", now(), 4)) {
        db.made("emails", await create(db, "emails", { job_id: job.id, ticket_id: job.ticket_id }), job.id);
        await db.all(`DELETE FROM "jobs" WHERE "jobs"."id" = ?`, job.id);
      }
    },
  },
  company_summary: {
    weight: 4,
    draw: () => {
      const id = 1 + companyRank();
      return async (db) => {
        const company = await find(db, "companies", id);
        const sql = `SELECT COUNT(*) AS "count_all", "tickets"."status" AS "tickets_status" FROM "tickets" WHERE "tickets"."company_id" = ? GROUP BY "tickets"."status"`;
        const counted = (await db.all(sql, id)).reduce((sum, row) => sum + row.count_all, 0);
        // At READ COMMITTED, the second query may see newer tickets.
        db.expect(db.forUpdate ? counted >= company.tickets_count : counted === company.tickets_count, "counted tickets exist");
      };
    },
  },
};

const TIMES = "created_at TEXT, updated_at TEXT";
/** @param {string} parent @param {string} child @param {string} key */
const miscounted = (parent, child, key) =>
  `SELECT id FROM ${parent} p WHERE ${child}_count <> (SELECT count(*) FROM ${child} WHERE ${key} = p.id)`;

/** @type {import("./application.js").Application} */
export const helpdesk = {
  kinds,
  schema: (id) => `
    CREATE TABLE companies (id ${id}, name TEXT, tickets_count INTEGER, ${TIMES});
    CREATE TABLE users (id ${id}, company_id BIGINT REFERENCES companies (id), email TEXT UNIQUE, ${TIMES});
    CREATE TABLE agents (id ${id}, name TEXT, tickets_count INTEGER, ${TIMES});
    CREATE TABLE tickets (id ${id}, company_id BIGINT REFERENCES companies (id), user_id BIGINT REFERENCES users (id),
      agent_id BIGINT REFERENCES agents (id), body TEXT, status TEXT, comments_count INTEGER, ${TIMES});
    CREATE TABLE comments (id ${id}, ticket_id BIGINT REFERENCES tickets (id), user_id BIGINT REFERENCES users (id),
      body TEXT, ${TIMES});
    CREATE TABLE tags (id ${id}, name TEXT UNIQUE, taggings_count INTEGER, ${TIMES});
    CREATE TABLE taggings (id ${id}, ticket_id BIGINT REFERENCES tickets (id), tag_id BIGINT REFERENCES tags (id), ${TIMES});
    CREATE TABLE audits (id ${id}, auditable_id BIGINT, auditable_type TEXT, action TEXT, audited_changes TEXT,
      version INTEGER, ${TIMES});
    CREATE TABLE jobs (id ${id}, queue TEXT, ticket_id BIGINT, priority INTEGER, run_at TEXT, ${TIMES});
    CREATE TABLE emails (id ${id}, job_id BIGINT, ticket_id BIGINT, ${TIMES});
    CREATE INDEX index_users_on_company_id ON users (company_id);
    CREATE INDEX index_tickets_on_company_id_and_status ON tickets (company_id, status, updated_at);
    CREATE INDEX index_tickets_on_user_id ON tickets (user_id);
    CREATE INDEX index_tickets_on_agent_id ON tickets (agent_id);
    CREATE INDEX index_comments_on_ticket_id ON comments (ticket_id);
    CREATE INDEX index_comments_on_user_id ON comments (user_id);
    CREATE UNIQUE INDEX index_taggings_on_ticket_id_and_tag_id ON taggings (ticket_id, tag_id);
    CREATE INDEX index_taggings_on_tag_id ON taggings (tag_id);
    CREATE INDEX auditable_index ON audits (auditable_type, auditable_id, version);
    CREATE INDEX index_audits_on_created_at ON audits (created_at);
    CREATE INDEX index_jobs_for_polling ON jobs (queue, priority, run_at);
    ${fill("companies (name, tickets_count)", COMPANIES, `'Company ' || i, ${TICKETS / COMPANIES}`)}
    ${fill("users (company_id, email)", USERS, `1 + i % ${COMPANIES}, 'user' || i || '@example.com'`)}
    ${fill("agents (name, tickets_count)", AGENTS, "'Agent ' || i, 0")}
    ${fill("tags (name, taggings_count)", TAGS, "'tag' || i, 0")}
    ${fill("tickets (company_id, user_id, body, status, comments_count, updated_at)", TICKETS, `1 + i % ${COMPANIES}, 1 + i % ${USERS}, 'Please help.', 'open', 0, '2020-01-01'`)}`,
  ledgers: { comments: "ticket_id", audits: "auditable_id", taggings: "ticket_id", emails: "job_id" },
  invariants: {
    "companies count their tickets": miscounted("companies", "tickets", "company_id"),
    "agents count their tickets": miscounted("agents", "tickets", "agent_id"),
    "tickets count their comments": miscounted("tickets", "comments", "ticket_id"),
    "tags count their uses": miscounted("tags", "taggings", "tag_id"),
    "versions have no gap or double": `SELECT auditable_id FROM audits GROUP BY auditable_id
      HAVING count(*) <> max(version) OR count(*) <> count(DISTINCT version)`,
    "no job runs twice": "SELECT job_id FROM emails GROUP BY job_id HAVING count(*) > 1",
    "no job is lost": `SELECT 1 WHERE (SELECT count(*) FROM jobs) + (SELECT count(*) FROM emails)
      <> (SELECT count(*) FROM comments) + (SELECT count(*) FROM tickets) - ${TICKETS}`,
  },
};
