"""Which concurrent transactions wait for each other, and which ids and times they get."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from hrana import COUNT_TO, SqlError

SCHEMA = f"""
CREATE TABLE orders(id INTEGER PRIMARY KEY, paid DEFAULT 0, at, n DEFAULT 1 CHECK (n >= 0));
CREATE TABLE payments(id INTEGER PRIMARY KEY, of); CREATE INDEX by_order ON payments(of);
CREATE TABLE tags(id INTEGER PRIMARY KEY, name UNIQUE);
{COUNT_TO.format(99)} INSERT INTO orders(id) SELECT i FROM n;
"""
PAY, RECORD = "UPDATE orders SET paid = 1 WHERE id = {}", "INSERT INTO payments(of) VALUES ({})"
IS_UNPAID = "SELECT 1 FROM orders WHERE id = {} AND NOT paid"
NOW = "unixepoch('subsec')"
# So many runs take a statement off the gate, and show what it does.
KNOWN = 40


@pytest.fixture
def volume(volume):
    return f"concurrent-{volume}"


@pytest.fixture
def shop(cluster, stream, volume):
    """Opens a busy shop, and gives a maker of its streams."""

    def open_shop(more=""):
        stream().script(SCHEMA + more)
        cluster.make_busy(volume)
        return stream

    return open_shop


def begin(till, statements, key):
    """Gives the last one's rows."""
    till.run("BEGIN IMMEDIATE")
    return [till.run(sql.format(key))[0] for sql in statements][-1]


def make_known(till, statements):
    for key in range(1, KNOWN + 1):
        begin(till, statements, key)
        till.run("COMMIT")


def may_go(till, question, key):
    """Whether a statement gives or changes a row, and does not fail."""
    till.run("BEGIN IMMEDIATE")
    try:
        [result] = till.send({"type": "execute", "stmt": {"sql": question.format(key)}})
    except SqlError as error:
        if "CONSTRAINT" not in str(error):
            raise
        return False
    return bool(result["rows"] or result["affected_row_count"])


def race(first, second, second_begins, first_ends):
    """Has the second begin while the first is open, and gives what it was told."""
    with ThreadPoolExecutor(1) as pool:
        told = pool.submit(second_begins)
        for _ in range(10):
            first.run("SELECT 1")
        first.run(*first_ends, "COMMIT")
    second.run("COMMIT")
    return told.result()


GUARD = """CREATE TRIGGER guard BEFORE UPDATE ON orders WHEN old.paid
           BEGIN SELECT RAISE(ABORT, 'paid'); END"""
UPSERT = "INSERT INTO orders(id) VALUES ({}) ON CONFLICT DO UPDATE SET paid = 1 WHERE NOT paid"
NO_PAYMENT = "SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM payments WHERE of = {})"
LOCKS = {
    "last_item": ("", ["UPDATE orders SET n = n - 1 WHERE id = {}"], []),
    "opaque_check": (
        "ALTER TABLE orders ADD m DEFAULT 0 CHECK (m IN (0, 1))",
        ["UPDATE orders SET m = m + 1 WHERE id = {}"],
        [],
    ),
    "raising_trigger": (GUARD, [PAY], []),
    "upsert": ("", [UPSERT], []),
    "having": (
        "",
        ["INSERT INTO payments(of) SELECT id FROM orders WHERE id = {} GROUP BY 1 HAVING NOT paid"],
        [PAY],
    ),
    "two_ways_to_ask": ("", [IS_UNPAID, NO_PAYMENT], [PAY, RECORD]),
    "full_text": (
        "CREATE VIRTUAL TABLE texts USING fts5(text)",
        ["SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM texts WHERE texts MATCH 'w{}')"],
        ["INSERT INTO texts VALUES ('w{}')"],
    ),
    "version": (
        "",
        ["SELECT 1 FROM pragma_user_version WHERE user_version < {}"],
        ["PRAGMA user_version = {}"],
    ),
}


@pytest.mark.parametrize("name", LOCKS)
def test_of_two_tills_that_ask_whether_to_go_ahead_only_one_is_told_so(shop, name):
    schema, questions, writes = LOCKS[name]
    till = shop(schema)
    first, second = till(), till()
    for key in range(1, KNOWN + 1):
        assert may_go(first, questions[key % len(questions)], key)
        first.run(*(sql.format(key) for sql in writes), "COMMIT")
    assert may_go(first, questions[0], 99)
    ends = [sql.format(99) for sql in writes]
    assert not race(first, second, lambda: may_go(second, questions[-1], 99), ends)


@pytest.mark.parametrize("change", ["n + 1", "n"])
def test_a_first_statement_that_updates_a_row_is_a_mutex(shop, change):
    till = shop()
    first, second, mutex = till(), till(), f"UPDATE orders SET n = {change} WHERE id = 1"
    make_known(first, [mutex, RECORD])
    begin(first, [mutex], 0)
    with ThreadPoolExecutor(1) as pool:
        other = pool.submit(begin, second, [mutex], 0)
        for _ in range(50):
            first.run("SELECT 1")
        assert not other.done()
        first.run("COMMIT")
    other.result()
    second.run("COMMIT")


def test_a_statement_that_has_only_shown_orders_still_locks_one_that_is_paid(shop):
    till = shop()
    first, second = till(), till()
    for _ in range(KNOWN):
        begin(first, [IS_UNPAID, RECORD], 7)
        first.run("COMMIT")
    assert may_go(first, IS_UNPAID, 7)
    assert not race(first, second, lambda: may_go(second, IS_UNPAID, 7), [PAY.format(7)])


def test_a_row_that_many_tills_have_only_read_still_goes_to_one_at_a_time(shop):
    """The program decides by its own clock, so the node sees nothing new before the write."""
    till = shop()
    first, second, is_paid = till(), till(), "SELECT paid FROM orders WHERE id = 1"
    sell_at_once(till, [is_paid, RECORD], tills=12)
    assert begin(first, [is_paid], 0) == [(0,)]
    assert race(first, second, lambda: begin(second, [is_paid], 0), [PAY.format(1)]) == [(1,)]


def test_a_price_may_change_beside_a_sale_that_logs_to_the_same_table(shop):
    till = shop()
    first, second = till(), till()
    price, reprice = (
        "SELECT n FROM orders WHERE id = {}",
        "UPDATE orders SET n = n + 1 WHERE id = {}",
    )
    make_known(first, [price, RECORD])
    make_known(first, [reprice, RECORD])
    begin(first, [reprice, RECORD], 99)
    assert race(first, second, lambda: begin(second, [price, RECORD, price], 99), []) == [(2,)]


def test_polls_of_an_empty_queue_do_not_make_its_lock_shared(shop):
    till = shop()
    first, second, poll = till(), till(), "SELECT id FROM tags WHERE name = 'job'"
    make_known(first, [poll, PAY])
    first.run("INSERT INTO tags(name) VALUES ('job')")
    assert may_go(first, poll, 0)
    assert not race(first, second, lambda: may_go(second, poll, 0), ["DELETE FROM tags"])


COUNTING = """CREATE TRIGGER counting AFTER INSERT ON payments
              BEGIN UPDATE orders SET paid = paid + 1 WHERE id = 1; END"""
PASSING = {
    "ample_stock": ("UPDATE orders SET n = 99", [PAY, "UPDATE orders SET n = n - 1 WHERE id = 99"]),
    "copied_price": ("", ["INSERT INTO tags(name) SELECT n + {0} FROM orders WHERE id = {0}"]),
    "counting_trigger": (COUNTING, [f"{RECORD} RETURNING id"]),
    "full_text": ("CREATE VIRTUAL TABLE f USING fts5(a)", ["INSERT INTO f VALUES ('w{}')"]),
    "own_lines": ("", [RECORD, "SELECT * FROM payments WHERE of = {}"]),
    "sorted_rows": ("", [IS_UNPAID, "SELECT at FROM orders WHERE id = {} + 50", PAY]),
    "upsert_that_finds": ("INSERT INTO tags(name) VALUES ('a')", 2 * [
        "INSERT OR IGNORE INTO tags(name) VALUES ('a')"
    ] + [PAY]),
}  # fmt: skip


@pytest.mark.parametrize("name", PASSING)
def test_transactions_that_do_not_meet_are_open_at_once(shop, name):
    schema, statements = PASSING[name]
    till = shop(schema)
    make_known(till(), statements)
    tills = [till(), till()]
    begin(tills[0], statements, 47)
    with ThreadPoolExecutor(1) as pool:
        second = pool.submit(begin, tills[1], statements, 48)
        for _ in range(1000):
            if second.done():
                break
            tills[0].run("SELECT 1")
        assert second.done()
    for it in tills:
        it.run("COMMIT")


def test_a_value_that_a_trigger_has_copied_is_locked_once_it_is_told(shop):
    till = shop("""CREATE TRIGGER numbering AFTER INSERT ON payments BEGIN
        UPDATE orders SET paid = paid + 1 WHERE id = 1;
        UPDATE payments SET of = (SELECT paid FROM orders WHERE id = 1) WHERE id = new.id; END""")
    first, second = till(), till()
    sale = [RECORD, "SELECT of FROM payments WHERE id = last_insert_rowid()"]
    make_known(first, sale)
    assert begin(first, sale, 0) == [(KNOWN + 1,)]
    assert race(first, second, lambda: begin(second, sale, 0), []) == [(KNOWN + 2,)]


def sell_at_once(till, statements, tills=8, sales=12):
    def sell(it):
        for key in range(sales):
            begin(it, statements, key + 1)
            it.run("COMMIT")

    with ThreadPoolExecutor(tills) as pool:
        list(pool.map(sell, [till() for _ in range(tills)]))


def test_tills_that_count_and_then_read_their_count_do_not_deadlock(shop):
    till = shop("CREATE TABLE last AS SELECT 0 AS n")
    sell_at_once(till, ["UPDATE last SET n = n + 1", "INSERT INTO tags SELECT n, n FROM last"])
    assert till().one("SELECT max(id) FROM tags") == 96


def test_the_count_of_all_changes_locks_what_triggers_have_gone_by(shop):
    till = shop("""CREATE TRIGGER now_and_then AFTER UPDATE ON orders WHEN new.paid % 3 = 0
                   BEGIN UPDATE orders SET at = 1 WHERE id = 99; END""")
    sell_at_once(till, ["UPDATE orders SET paid = paid + 1 WHERE id = 1", "SELECT total_changes()"])


def test_only_rows_use_up_ids_and_those_of_a_statement_are_consecutive(shop):
    till = shop()()
    tag = "INSERT OR IGNORE INTO tags(name) VALUES ('a'), ('a'), ('b')"
    many = f"{COUNT_TO.format(40_000)} INSERT INTO payments(of) SELECT i FROM n"
    begin(till, [tag, "SAVEPOINT s", RECORD, "ROLLBACK TO s", many], 1)
    till.run("COMMIT")
    assert till.run("SELECT id FROM tags", "SELECT min(id), max(id) FROM payments") == [
        [(1,), (2,)],
        [(1, 40_000)],
    ]


def test_a_table_that_has_the_largest_rowid_still_takes_rows(shop):
    till = shop(f"INSERT INTO payments VALUES ({2**63 - 1}, 0)")()
    [told] = begin(till, [f"{RECORD} RETURNING *"], 1)
    assert told in till.run("COMMIT", "SELECT * FROM payments")[1]


def test_a_high_id_that_is_deleted_again_is_forgotten(shop):
    till = shop()()
    high = ["INSERT INTO payments VALUES (3000000000, 0)", RECORD, "DELETE FROM payments"]
    for steps in [[*high, RECORD], high, [RECORD]]:
        begin(till, steps, 1)
        till.run("COMMIT")
        assert till.one("SELECT coalesce(max(id), 1) FROM payments") == 1


def test_a_row_that_is_given_a_high_id_waits_for_lower_ones(shop):
    till = shop()
    first, second = till(), till()
    begin(first, [RECORD], 1)
    with ThreadPoolExecutor(1) as pool:
        named = pool.submit(second.run, "INSERT INTO payments VALUES (500, 2)")
        for _ in range(10):
            first.run("SELECT 1")
        first.run("COMMIT")
    named.result()
    assert first.run("SELECT * FROM payments") == [[(1, 1), (500, 2)]]


def test_a_time_that_a_query_has_told_keeps_its_place(shop):
    till = shop()
    first, second, stamp = till(), till(), "UPDATE orders SET at = {} WHERE id = {}"
    make_known(first, [f"SELECT {NOW}"])
    times = [begin(it, [f"SELECT {NOW}"], 0)[0][0] for it in (first, second)]
    with ThreadPoolExecutor(1) as pool:
        later = pool.submit(second.run, stamp.format(times[1], 2), "COMMIT")
        for _ in range(10):
            first.run("SELECT 1")
        first.run(stamp.format(times[0], 1), "COMMIT")
    later.result()
    assert first.lsn < second.lsn


STAMP = f"UPDATE orders SET at = {NOW} WHERE id = {{}}"


def test_a_time_that_was_not_told_keeps_nobody_waiting_and_is_that_of_its_commit(shop):
    till = shop()
    first, second = till(), till()
    make_known(first, [STAMP])
    begin(first, [STAMP], 98)
    begin(second, [STAMP], 99)
    second.run("COMMIT")
    first.run("COMMIT")
    [(later,), (earlier,)] = first.run("SELECT at FROM orders WHERE id >= 98")[0]
    assert earlier < later


@pytest.mark.parametrize(
    "copy", [[], ["INSERT INTO payments(of) SELECT at FROM orders WHERE id = {}"]]
)
def test_a_time_that_is_read_back_is_the_one_that_is_saved(shop, copy):
    till = shop()()
    query = "SELECT of FROM payments" if copy else "SELECT at FROM orders WHERE id = 1"
    told = begin(till, [STAMP, *copy, query], 1)
    till.run(f"{COUNT_TO.format(50_000)} SELECT max(i) FROM n")
    assert till.run("COMMIT", query)[1] == told


def test_a_key_that_is_made_from_the_time_is_the_same_in_the_replay(shop):
    till = shop("INSERT INTO payments VALUES (unixepoch(), 0), (unixepoch() + 1, 0)")()
    count = "INSERT INTO payments VALUES (unixepoch(), 1) ON CONFLICT DO UPDATE SET of = of + 1"
    begin(till, [count], 0)
    time.sleep(2)
    till.run("COMMIT")
    assert till.one("SELECT sum(of) FROM payments") == 1


def test_a_new_id_is_the_same_in_the_replay(shop):
    till = shop()
    first = till()
    begin(first, [PAY, "SELECT fencepost_new_id()"], 1)
    till().run(PAY.format(2))
    first.run("COMMIT")


def test_a_reader_does_not_fail_though_it_shares_a_statement_with_sales(shop):
    till = shop()
    reader, other = till(), "SELECT paid FROM orders WHERE id = 98"
    make_known(till(), [other, IS_UNPAID, PAY])
    reader.run("BEGIN", other)
    till().run(PAY.format(98), PAY.format(99))
    assert reader.run(IS_UNPAID.format(99), "SELECT 1") == [[(1,)], [(1,)]]
    reader.run("COMMIT")


def test_such_a_reader_keeps_no_writer_waiting_though_it_goes_on(shop):
    till = shop()
    reader = till()
    make_known(till(), [IS_UNPAID, PAY])
    reader.run("BEGIN", IS_UNPAID.format(99))
    with ThreadPoolExecutor(1) as pool:
        writer, until = pool.submit(till().run, PAY.format(99)), time.monotonic() + 4
        # Any transaction loses its locks after 5 s.
        while not writer.done() and time.monotonic() < until:
            assert reader.run(IS_UNPAID.format(99)) == [[(1,)]]
            time.sleep(0.02)
        assert writer.done()
    writer.result()
    reader.run("COMMIT")


@pytest.mark.parametrize("query", ["SELECT 1", "VALUES (1)"])
@pytest.mark.parametrize("is_script", [False, True])
def test_a_request_may_end_a_reader_and_then_write(shop, query, is_script):
    till = shop()
    reader = till()
    reader.run("BEGIN", IS_UNPAID.format(1))
    till().run(PAY.format(1))
    rest = [query, "COMMIT", RECORD.format(1)]
    reader.script(";".join(rest)) if is_script else reader.run(*rest)
    assert till().one("SELECT of FROM payments") == 1


def test_a_till_that_pauses_after_its_insert_stops_no_insert_into_another_table(shop):
    till = shop()
    paused, other = till(), till()
    make_known(paused, [RECORD])
    make_known(paused, [RECORD])
    begin(paused, [RECORD], 1)
    # Had this waited, it would have taken the paused till's place, and failed its commit.
    begin(other, ["INSERT INTO tags(name) VALUES ({})"], 1)
    other.run("COMMIT")
    paused.run("COMMIT")


@pytest.mark.parametrize("mode", ["", "IMMEDIATE"])
def test_a_transaction_is_replayed_though_its_request_first_sets_foreign_keys(shop, mode):
    till = shop()
    first = till()
    told = first.run(
        "PRAGMA foreign_keys=ON", f"BEGIN {mode}", IS_UNPAID.format(1), "SELECT random()"
    )
    till().run(PAY.format(2))
    first.run(f"UPDATE orders SET at = {told[3][0][0]} WHERE id = 1")
    first.run("COMMIT")
