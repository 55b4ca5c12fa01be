"""While a prompt till holds a row under BEGIN IMMEDIATE, no other is told it, no write changes it,
and the till's commit succeeds.

Each round pairs a way to take the row with a rival's way to ask for it or to change it. A rival
that wrongly gets in may be too slow to be seen, but one that rightly waits never fails the test.
"""

import os
import random
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from hrana import COUNT_TO

ROWS = 3000
# The rival has this long to get in.
WINDOW_S = 0.06
SEEDS = range(int(os.environ.get("FENCEPOST_TEST_HOLD_SEEDS", "4")))
ROUNDS = 30
# So many runs take a statement off the gate, where it would wait for all others anyway.
RUNS_TO_PASS = 10

INDEXES = [
    "CREATE UNIQUE INDEX by_code ON orders(code)",
    "CREATE INDEX by_customer ON orders(customer, state)",
    "CREATE INDEX unpaid ON orders(customer) WHERE state = 'unpaid'",
    "CREATE INDEX by_upper ON orders(upper(code))",
]
# Each finds the one order, by its number.
SEARCHES = [
    "id = {0}",
    "id IN ({0}, -1)",
    "id BETWEEN {0} AND {0} + 0.5",
    "code = 'c{0}'",
    "upper(code) = 'C{0}'",
    "customer = {0}",
    "customer = {0} AND state = 'unpaid'",
    "customer >= {0} AND customer < {0} + 1",
    "customer = {0} AND state > 'paid'",
    "customer IN ({0}, -1) AND state BETWEEN 'u' AND 'v'",
    "(id = {0} OR code = 'none')",
]
# So does this, among more rows than a transaction can lock one by one.
WIDE_SEARCHES = ["customer <= {0}", f"id IN ({COUNT_TO} SELECT i FROM n)".replace("{}", "{0}")]
OTHER_ROW = "SELECT 1 FROM tills WHERE id = 1"
COLUMNS = ["1", "id", "state", "note", "count(*)", "*"]


def schema(dice):
    spare = "".join(f"c{i} DEFAULT 0, " for i in range(dice.choice([0, 70])))
    option = dice.choice(["", "WITHOUT ROWID"])
    return f"""
    CREATE TABLE orders({spare}id INTEGER PRIMARY KEY, code TEXT, customer, state, note, n)
        {option};
    {";".join(index for index in INDEXES if dice.random() < 0.75)};
    CREATE TABLE log(line); CREATE TABLE tills(id INTEGER PRIMARY KEY);
    CREATE TABLE copies(key PRIMARY KEY) WITHOUT ROWID;
    CREATE VIEW shown AS SELECT * FROM orders;
    CREATE TRIGGER through INSTEAD OF UPDATE ON shown
        BEGIN UPDATE orders SET note = new.note, n = new.n WHERE id = old.id; END"""


FILL = f"""{COUNT_TO.format(ROWS)} INSERT INTO orders(id, code, customer, state, note, n)
    SELECT i, 'c' || i, i, 'unpaid', '', 0 FROM n WHERE i NOT IN (SELECT id FROM orders)"""


def search(dice):
    return dice.choice(WIDE_SEARCHES if dice.random() < 0.15 else SEARCHES)


def query(dice):
    table, columns = dice.choice(["orders", "shown"]), dice.choice(COLUMNS)
    if dice.random() < 0.15:
        return f"INSERT INTO copies SELECT random() FROM {table} WHERE {search(dice)} RETURNING 1"
    if dice.random() < 0.1:
        columns = f"fencepost_note('sale'), {columns}"
    return f"SELECT {columns} FROM {table} WHERE {search(dice)}"


def update(dice):
    change = dice.choice(["n = n + 1", "n = n", "note = 'seen'"])
    return f"UPDATE {dice.choice(['orders', 'shown'])} SET {change} WHERE {search(dice)}"


def write(dice):
    return dice.choice(
        [
            *[update(dice)] * 4,
            f"DELETE FROM orders WHERE {search(dice)}",
            "DELETE FROM orders",
            "REPLACE INTO orders(id, code, customer, state) VALUES ({0}, 'c{0}', {0}, 'unpaid')",
            "INSERT INTO orders(id) VALUES ({0}) ON CONFLICT DO UPDATE SET n = 7",
        ]
    )


def holder(dice):
    """Its requests up to the one that takes the row."""
    # Only a transaction's first UPDATE is a mutex.
    if dice.random() < 0.25:
        return [[dice.choice(["BEGIN", "BEGIN IMMEDIATE"])], [update(dice)]]
    return [[dice.choice(["BEGIN IMMEDIATE", "begin exclusive"])], [query(dice)]]


def rival(dice):
    """Its requests. The last must wait."""
    return dice.choice(
        [
            *[[["BEGIN IMMEDIATE"], [query(dice)]]] * 3,
            [["BEGIN IMMEDIATE", query(dice), "COMMIT"]],
            [["BEGIN IMMEDIATE"], [OTHER_ROW], [query(dice), "COMMIT"]],
            [["BEGIN IMMEDIATE"], [OTHER_ROW], [write(dice)]],
            [["BEGIN"], [write(dice)]],
            [[write(dice)]],
        ]
    )


def send(till, requests, order):
    for request in requests:
        till.run(*(sql.format(order) for sql in request))


@pytest.fixture
def volume(volume):
    return f"concurrent-{volume}"


@pytest.mark.parametrize("seed", SEEDS)
def test_a_row_is_one_tills_alone_however_it_and_its_rival_come_to_it(
    cluster, volume, stream, seed
):
    dice = random.Random(seed)
    first, second = stream().script(schema(dice)), stream()
    cluster.make_busy(volume)
    for _ in range(ROUNDS):
        cluster.make_busy(volume)
        takes, tries, order = holder(dice), rival(dice), dice.randint(2200, ROWS)
        first.run(FILL)
        for till, requests in [(first, takes), (second, tries)]:
            for _ in range(RUNS_TO_PASS * (len(requests) > 1)):
                send(till, requests[:2], 1)
                till.run("ROLLBACK")
        send(second, tries[:-1], order)
        send(first, takes, order)
        with ThreadPoolExecutor(1) as pool:
            late = pool.submit(send, second, tries[-1:], order)
            is_in = bool(wait([late], WINDOW_S).done)
            first.run("INSERT INTO log VALUES ('charged')", "COMMIT")
        late.result()
        assert not is_in, f"{tries} passed {takes} for order {order}"
        if len(tries) > 1 and tries[-1][-1] != "COMMIT":
            second.run("ROLLBACK")


# Each stores bookings so that SQLite can search a room's days.
BOOKINGS = [
    "); CREATE INDEX by_day ON bookings(room, day)",
    "); CREATE INDEX by_day ON bookings(room DESC, day DESC, guest)",
    "); CREATE INDEX by_day ON bookings(room, floor, day)",
    "); CREATE INDEX by_day ON bookings(room, day) WHERE floor = 1",
    ", UNIQUE (room, floor, day))",
    ", PRIMARY KEY (room, floor, day)) WITHOUT ROWID",
]
ROOMS = ["room = 'r{0}'", "room = 'R{0}'", "room IN ('r{0}', 'attic')"]
# Each has day 5. A room has a booking on day 1, and one on day 9.
DAYS = ["day BETWEEN 4 AND 6", "day > 4.5 AND day < 6", "day >= 5", "day <= 5", "day IS NOT NULL"]
BOOK = [
    "INSERT INTO bookings VALUES ('r{0}', 1, 5, 'rival')",
    "INSERT INTO bookings VALUES ('R{0}', 1.0, '5', 'rival')",
    "UPDATE bookings SET day = 5 WHERE room = 'r{0}' AND floor = 1 AND day = 9",
    "UPDATE bookings SET room = 'r{0}', day = 5 WHERE room = 'annex{0}' AND floor = 1",
]


@pytest.mark.parametrize("layout", BOOKINGS)
def test_nobody_books_a_day_that_a_till_has_found_free_but_other_rooms_go_on(
    cluster, volume, stream, layout
):
    dice, second = random.Random(layout), stream()
    columns = "room TEXT COLLATE NOCASE, floor INTEGER, day INTEGER, guest"
    first = stream().script(f"CREATE TABLE log(line); CREATE TABLE bookings({columns}{layout}")
    rows = "('r{0}', 1, 1, ''), ('r{0}', 1, 9, ''), ('annex{0}', 1, 1, '')"
    for room in range(8):
        cluster.make_busy(volume)
        send(first, [[f"INSERT INTO bookings VALUES {rows}"]], room)
        told = dice.choice(["day", "guest", "count(*)", "max(day)"])
        found = f"{dice.choice(ROOMS)} AND floor = 1 AND {dice.choice(DAYS)}"
        takes, tries = f"SELECT {told} FROM bookings WHERE {found}", dice.choice(BOOK)
        send(first, [["BEGIN IMMEDIATE"], [takes]], room)
        # Had this waited, it would have taken the first till's locks, and failed its commit.
        send(second, [[BOOK[0]]], 100 + room)
        with ThreadPoolExecutor(1) as pool:
            late = pool.submit(send, second, [[tries]], room)
            is_in = bool(wait([late], WINDOW_S).done)
            first.run("INSERT INTO log VALUES ('booked')", "COMMIT")
        late.result()
        assert not is_in, f"{tries} passed {takes}"


JOBS = """
CREATE TABLE due(id INTEGER PRIMARY KEY, job, n, parent REFERENCES due) {};
CREATE INDEX by_parent ON due(parent);
CREATE TABLE printed(job); CREATE TABLE purges(above);
CREATE TRIGGER purge AFTER INSERT ON purges BEGIN DELETE FROM due WHERE id > new.above; END;
INSERT INTO due VALUES (7, 'report', 0, NULL)"""
READ = "SELECT job FROM due WHERE id = {}"
PRINT = ["BEGIN IMMEDIATE", READ, "INSERT INTO printed VALUES ({})", "COMMIT"]
CHANGE = ["UPDATE due SET n = n + 1 WHERE id = {}"]
DELETE = "DELETE FROM due WHERE id = {}"
# SQLite runs this as a deletion and an insertion, as it sets a foreign key to its own table.
REWRITE = "UPDATE due SET parent = NULL WHERE id = {}"
ADD = "INTO due VALUES ({}, 'report', 0, NULL)"
# The holder's statements, and its rival's one request.
WRITES_OF_A_KEY = {
    "deleted": (["BEGIN IMMEDIATE", f"{DELETE} RETURNING job"], PRINT),
    "deleted and counted": (["BEGIN IMMEDIATE", DELETE], PRINT),
    "rewritten": (["BEGIN IMMEDIATE", f"{REWRITE} RETURNING job"], PRINT),
    "rewritten as a mutex": (["BEGIN", REWRITE], PRINT),
    "moved as a mutex": (["BEGIN", "UPDATE due SET id = -id WHERE id = {}"], PRINT),
    "replaced": (["BEGIN IMMEDIATE", READ.format(0), f"REPLACE {ADD}", READ], CHANGE),
    "undone": (["BEGIN IMMEDIATE", "SAVEPOINT s", DELETE, "ROLLBACK TO s", READ], CHANGE),
    "undone in a trigger": (
        ["BEGIN IMMEDIATE", "SAVEPOINT s", "INSERT INTO purges VALUES (0)", "ROLLBACK TO s", READ],
        CHANGE,
    ),
}


@pytest.fixture(params=["", "WITHOUT ROWID"])
def tills(request, cluster, volume, stream):
    first = stream().script(JOBS.format(request.param))
    first.run("PRAGMA foreign_keys = ON")
    cluster.make_busy(volume)
    return first, stream()


@pytest.mark.parametrize("way", WRITES_OF_A_KEY)
def test_a_row_is_held_although_its_holder_has_written_its_key(tills, way):
    (first, second), (takes, tries) = tills, WRITES_OF_A_KEY[way]
    send(first, [[it] for it in takes], 7)
    with ThreadPoolExecutor(1) as pool:
        late = pool.submit(send, second, [tries], 7)
        is_in = bool(wait([late], 5 * WINDOW_S).done)
        first.run("ROLLBACK")
    late.result()
    assert not is_in


def test_a_row_that_a_till_has_added_itself_is_not_held(tills):
    first, second = tills
    send(first, [["BEGIN IMMEDIATE"], [f"INSERT {ADD}"], [READ]], 8)
    # Had this waited, it would have taken the first till's locks, and failed its commit.
    send(second, [PRINT], 8)
    first.run("COMMIT")


def test_a_till_that_waits_for_a_paused_one_stops_no_sale_of_another_table(tills, stream):
    first, second = tills
    send(first, [["BEGIN IMMEDIATE"], [READ]], 7)
    second.run("BEGIN IMMEDIATE")
    sale = [["BEGIN IMMEDIATE"], ["INSERT INTO printed VALUES (1)"], ["COMMIT"]]
    with ThreadPoolExecutor(2) as pool:
        waiter = pool.submit(send, second, [[READ], ["ROLLBACK"]], 7)
        wait([waiter], 1)
        try:
            pool.submit(send, stream(), sale, 0).result(3)
        finally:
            first.run("ROLLBACK")
