"""The DB-API driver behind a relay that loses or delays one chosen request or answer."""

import json
import pickle
import signal
import threading
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from fencepost import dbapi

COUNT = "SELECT count FROM stock"
SELL = "UPDATE stock SET count = count - 1"
SALE = "INSERT INTO sale VALUES (NULL) RETURNING id"
BOTH = "SELECT count, (SELECT count(*) FROM sale) FROM stock"


class Relay(ThreadingHTTPServer):
    """Each fault is a name and a word. It hits the next request that has the word."""

    def __init__(self, port):
        super().__init__(("127.0.0.1", 0), Handler)
        self.port, self.url = port, f"http://127.0.0.1:{self.server_port}"
        self.faults, self.seen, self.held, self.is_down = [], [], [], False
        self.is_for_sql_alone = False

    def forward(self, path, body):
        with closing(HTTPConnection("127.0.0.1", self.port)) as node:
            node.request("POST" if body else "GET", path, body)
            answer = node.getresponse()
            return answer.status, answer.headers.get("Fencepost-Lsn"), answer.read()


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        if self.server.is_for_sql_alone:
            self.answer(404, None, b"<h1>Not Found</h1>")
        elif not self.server.is_down:
            self.answer(*self.server.forward(self.path, None))

    def do_POST(self):
        relay, body = self.server, self.rfile.read(int(self.headers["Content-Length"]))
        steps = json.loads(body)["requests"][0]["batch"]["steps"]
        relay.seen.append([step["stmt"]["sql"] for step in steps])
        is_hit = relay.faults and relay.faults[0][1].encode() in body
        fault = relay.faults.pop(0)[0] if is_hit else ""
        if relay.is_down or "request" in fault:
            relay.held.append((self.path, body))
            relay.is_down |= "then down" in fault
            return
        if "bad baton" in fault:
            body = body.replace(b'"baton":"', b'"baton":"AAAA')
        if len(body) > 1 << 20:
            return self.answer(413, None, b"<h1>Request Entity Too Large</h1>")
        if "garbled" in fault:
            body = body[:-1]
        status, lsn, text = relay.forward(self.path, body)
        relay.is_down |= "then down" in fault
        if "interrupt" in fault:
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
            self.rfile.read(1)
        if "answer" in fault:
            return
        if "page" in fault:
            status, text = 502, b"<h1>Bad Gateway</h1>"
        if "gateway" in fault:
            status, text = 500, b'{"code":"UND_ERR_SOCKET","error":"Server Error","message":""}'
        if "twice" in fault:
            status, text = 503, b'{"error":"unavailable","code":"UNAVAILABLE","message":""}'
        if "out of time" in fault:
            status, text = 413, b'{"error":"too_large","code":"SQLITE_INTERRUPT","message":""}'
        self.answer(status, lsn, text, is_cut="half" in fault)

    def answer(self, status, lsn, text, is_cut=False):
        with suppress(OSError):
            self.send_response(status)
            self.send_header("Content-Length", str(len(text)))
            self.send_header("Fencepost-Lsn", lsn or "")
            self.end_headers()
            self.wfile.write(text[: len(text) // 2] if is_cut else text)

    def log_message(self, *_):
        pass


@pytest.fixture
def relay(cluster):
    with Relay(cluster.nodes[0].port) as relay:
        threading.Thread(target=relay.serve_forever, args=[0.01]).start()
        yield relay
        relay.shutdown()


@pytest.fixture
def saved(cluster, volume, sql_path):
    with closing(dbapi.connect(volume, cluster.urls[0], autocommit=True)) as other:
        with other:
            other.execute("CREATE TABLE stock AS SELECT 10 count")
            other.execute("CREATE TABLE sale(id INTEGER PRIMARY KEY)")
        yield lambda sql=BOTH: other.execute(sql).fetchone()


@pytest.fixture
def db(relay, volume, saved):
    with closing(dbapi.connect(volume, relay.url)) as db:
        yield db


def impatient(relay, volume):
    return closing(dbapi.connect(volume, relay.url, timeout=0))


def test_begin_and_the_id_ride_with_the_first_statement(db, relay):
    for _ in range(2):
        relay.seen.clear()
        with db:
            db.execute(SELL)
    assert relay.seen == [["BEGIN IMMEDIATE", "SELECT fencepost_id(?)", SELL], ["COMMIT"]]


@pytest.mark.parametrize("fault", ["request", "answer", "page", "gateway", "half", "twice"])
@pytest.mark.parametrize("word", [COUNT, SELL, "COMMIT"])
@pytest.mark.parametrize("mode", ["IMMEDIATE", "DEFERRED"])
def test_a_sale_is_saved_once_whatever_is_lost(db, relay, saved, fault, word, mode):
    relay.faults = [(fault, word)]
    db.begin(mode)
    assert db.execute(COUNT).fetchone() == (10,)
    assert db.execute(SELL).rowcount == 1
    db.commit()
    assert not relay.faults
    for late in relay.held:
        relay.forward(*late)
    assert (saved(), db.lsn) == ((9, 0), 2)


@pytest.fixture
def open_transactions(cluster, volume, saved):
    """The ids of all but those that keep the volume busy."""

    def ids():
        status = json.loads(cluster.run("status", volume, "--json"))
        return {it["id"] for it in status["transactions"]}

    before = ids()
    return lambda: list(ids() - before)


@pytest.mark.parametrize("faults", [[], [("request", "ROLLBACK")]])
@pytest.mark.parametrize("fault", ["request", "answer", "page"])
def test_a_lost_transaction_is_ended_before_its_replay(
    db, relay, saved, monkeypatch, fault, faults
):
    monkeypatch.setattr("fencepost.dbapi._transaction._BRIEF_S", 60)
    db.execute(SELL)
    relay.seen, relay.faults = [], [(fault, SALE), *faults]
    db.execute(SALE)
    db.commit()
    firsts = [request[0] for request in relay.seen]
    assert firsts[: len(faults) + 3] == [SALE, *["ROLLBACK"] * (len(faults) + 1), "BEGIN IMMEDIATE"]
    assert saved() == (9, 1)


def test_so_is_one_that_is_not_replayed(relay, volume, open_transactions):
    with impatient(relay, volume) as db:
        db.execute(SELL)
        assert open_transactions()
        relay.faults = [("answer", SALE)]
        with pytest.raises(dbapi.RolledBack):
            db.execute(SALE)
        assert open_transactions() == []


def test_and_one_whose_rollback_is_lost(db, relay, open_transactions, monkeypatch):
    monkeypatch.setattr("fencepost.dbapi._transaction._BRIEF_S", 60)
    db.execute(SELL)
    relay.faults = [("request", "ROLLBACK")]
    db.rollback()
    assert (open_transactions(), relay.faults) == ([], [])


def test_behind_a_gateway_for_sql_alone_a_lost_transaction_is_run_again(db, relay, saved):
    def sell(db):
        db.execute(SELL), db.execute(SALE)

    relay.is_for_sql_alone, relay.faults = True, [("request", SALE)]
    with pytest.raises(dbapi.RolledBack, match="/replay"), db:
        sell(db)
    relay.faults = [("request", SALE)]
    db.transact(sell)
    assert (saved(), relay.faults) == ((9, 1), [])


def test_but_not_one_that_an_operator_has_ended(
    db, relay, saved, cluster, volume, open_transactions
):
    def sell(db):
        db.execute(SELL)
        if relay.faults:
            [held] = open_transactions()
            cluster.run("status", volume, "--end", held)
        db.execute(SALE)

    relay.is_for_sql_alone, relay.faults = True, [("request", SALE)]
    with pytest.raises(dbapi.OperationalError, match="operator"):
        db.transact(sell)
    assert saved() == (10, 0)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the driver cannot ask")
def test_nor_one_whose_volume_was_deleted(db, relay, cluster, volume):
    def sell(db):
        db.execute(SELL)
        if relay.faults:
            cluster.run("delete", volume)
            cluster.run("sql", volume, "CREATE TABLE stock(count); CREATE TABLE sale(id)")
        db.execute(SALE)

    relay.is_for_sql_alone, relay.faults = True, [("request", SALE)]
    with pytest.raises(dbapi.OperationalError):
        db.transact(sell)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it has no baton to ask with")
def test_an_operators_end_outlasts_the_loss_of_the_first_answer(
    db, relay, cluster, volume, open_transactions
):
    def forward_and_end(path, body):
        answer = Relay.forward(relay, path, body)
        if not relay.faults and not ended:
            [held] = open_transactions()
            cluster.run("status", volume, "--end", held)
            ended.append(held)
        return answer

    ended, relay.forward, relay.faults = [], forward_and_end, [("answer", SELL)]
    with pytest.raises(dbapi.OperationalError, match="operator"):
        db.execute(SELL)
        assert ended


def test_settling_survives_the_loss_of_its_own_answers(db, relay, saved):
    db.execute(SELL)
    relay.faults = [("answer", "COMMIT"), ("answer", "ROLLBACK")] * 2
    db.commit()
    assert (saved(), db.lsn, relay.faults) == ((9, 0), 2, [])


def test_a_refused_resend_does_not_make_a_saved_commit_unsaved(db, relay, saved):
    db.execute("SELECT zeroblob(4000000)"), db.execute(SELL)
    for fault in "answer", "garbled", "passed":
        relay.faults += [(fault, "COMMIT"), ("request", "ROLLBACK")]
    db.commit()
    assert (saved(), db.lsn, relay.faults) == ((9, 0), 2, [])


def test_a_lone_write_keeps_its_results(db, relay, saved):
    db.autocommit, relay.faults = True, [("answer", SALE), ("answer", "COMMIT")]
    assert db.execute(SALE).fetchall() == [(1,)]
    assert (saved(), relay.faults) == ((10, 1), [])


def test_a_deferred_transaction_has_its_id_after_a_savepoint_is_undone(db, relay, saved):
    db.begin("DEFERRED")
    for sql in "SAVEPOINT s", SALE, "ROLLBACK TO s", "RELEASE s", SELL:
        db.execute(sql)
    relay.faults = [("answer", "COMMIT")]
    db.commit()
    assert saved() == (9, 0)


def test_so_it_has_if_that_was_its_last_statement(relay, saved, volume):
    with closing(dbapi.connect(volume, relay.url, mode="DEFERRED", timeout=5)) as db:
        for sql in "SAVEPOINT s", SALE, "ROLLBACK TO s":
            db.execute(sql)
        relay.faults = [("answer", "COMMIT")]
        db.commit()
    assert (saved(), relay.faults) == ((10, 0), [])


def test_the_session_is_that_of_a_commit_whose_answer_was_lost(db, relay):
    db.autocommit = True
    db.execute(SALE)
    relay.faults = [("answer", "COMMIT")]
    db.execute("INSERT INTO sale VALUES (7), (8)")
    assert db.execute("SELECT last_insert_rowid(), changes()").fetchone() == (8, 2)


def test_many_rows_and_their_replay_pass_a_proxy_that_takes_one_mib(db, relay, saved):
    db.executemany("INSERT INTO stock VALUES (?)", [["x" * 100]] * 7000)
    relay.faults = [("request", SALE)]
    db.execute(SALE)
    db.commit()
    assert (saved("SELECT count(*) FROM stock"), relay.faults) == ((7001,), [])


def test_a_replay_keeps_what_a_failed_statement_told(db, relay, saved):
    db.execute(SALE)
    with pytest.raises(dbapi.IntegrityError):
        db.execute("INSERT INTO sale VALUES (1)")
    db.execute(SELL)
    relay.faults = [("request", COUNT)]
    assert db.execute(COUNT).fetchone() == (9,)
    db.commit()
    assert saved() == (9, 1)


def test_a_transaction_whose_time_ends_during_a_brief_request_goes_on(
    db, relay, saved, monkeypatch
):
    monkeypatch.setattr("fencepost.dbapi._transaction._BRIEF_S", 60)
    relay.faults = [("out of time", SELL)]
    with db:
        db.execute(SALE), db.execute(SELL)
    assert (saved(), relay.faults) == ((9, 1), [])


def test_a_replay_with_other_results_fails_until_rollback(db, relay, saved):
    db.begin("DEFERRED")
    db.execute(COUNT)
    saved(SELL)
    relay.faults = [("request", SALE)]
    for call in lambda: db.execute(SALE), lambda: db.execute(SELL), db.commit, db.commit:
        with pytest.raises(dbapi.RolledBack):
            call()
    assert saved() == (9, 0)


def test_a_transaction_too_large_to_replay_fails_whole(db, relay, saved):
    db.execute(SALE)
    db.execute("SELECT zeroblob(4000000)")
    db.execute(SALE)
    relay.faults = [("answer", SELL)]
    for call in lambda: db.execute(SELL), db.commit:
        with pytest.raises(dbapi.RolledBack):
            call()
    assert saved() == (10, 0)


def test_an_outcome_that_no_node_can_tell_is_settled_later(relay, saved, volume):
    with impatient(relay, volume) as db:
        db.execute(SELL)
        relay.faults = [("answer, then down", "COMMIT")]
        for _ in range(2):
            with pytest.raises(dbapi.OutcomeUnknown) as caught:
                db.commit()
    unknown = caught.value
    assert not isinstance(unknown, dbapi.OperationalError)
    assert pickle.loads(pickle.dumps(unknown)).id == unknown.id
    with pytest.raises(dbapi.OutcomeUnknown):
        unknown.settle()
    relay.is_down = False
    assert (unknown.settle(), unknown.settle(), saved()) == (2, 2, (9, 0))


def test_no_later_sale_gets_that_outcome(relay, saved, volume):
    with impatient(relay, volume) as db:
        db.execute(SELL)
        relay.faults = [("answer, then down", "COMMIT")]
        with pytest.raises(dbapi.OutcomeUnknown) as caught:
            db.commit()
        relay.is_down = False
        assert (caught.value.settle(), db.in_transaction) == (2, False)
        db.execute(SALE)
        db.commit()
    assert (saved(), db.lsn) == ((9, 1), 3)


@pytest.mark.parametrize("word", [SALE, "COMMIT"])
def test_a_handler_cannot_write_in_the_middle_of_a_call(db, relay, saved, word):
    db.autocommit, relay.faults = True, [("interrupt", word)]
    refused = pytest.raises(dbapi.ProgrammingError, match="middle of a call")
    with handling(lambda *_: db.execute(SELL)), refused:
        db.execute(SALE)
    assert saved(COUNT) == (10,)


@pytest.mark.parametrize("error", [TimeoutError("timed out"), OSError(62, "Timer expired")])
def test_a_time_limit_is_not_taken_for_a_broken_connection(db, relay, saved, error):
    def give_up(*_):
        raise error

    relay.faults = [("interrupt", SALE)]
    with handling(give_up), pytest.raises(OSError) as caught, db:
        db.execute(SELL), db.execute(SALE)
    assert (caught.value, saved()) == (error, (10, 0))


@contextmanager
def handling(handler):
    before = signal.signal(signal.SIGINT, handler)
    try:
        yield
    finally:
        signal.signal(signal.SIGINT, before)


def test_a_commit_that_is_called_unsaved_cannot_arrive_late(relay, saved, volume):
    with impatient(relay, volume) as db:
        db.begin("DEFERRED")
        db.execute(COUNT)
        db.execute(SALE)
        relay.faults = [("request, then down", "COMMIT")]
        with pytest.raises(dbapi.OutcomeUnknown) as caught:
            db.commit()
    path, body = relay.held[0]
    relay.forward(path, body.replace(b"COMMIT", b"ROLLBACK"))
    relay.is_down = False
    with pytest.raises(dbapi.RolledBack):
        caught.value.settle()
    relay.forward(path, body)
    assert saved() == (10, 0)


@pytest.mark.parametrize(
    ("word", "kind", "after"),
    [(SALE, dbapi.RolledBack, (10, 0)), ("COMMIT", dbapi.OutcomeUnknown, (9, 1))],
)
def test_an_interrupt_saves_no_half_and_hides_no_commit(db, relay, saved, word, kind, after):
    relay.faults = [("interrupt", word)]
    with pytest.raises(KeyboardInterrupt):
        db.execute(SELL), db.execute(SALE), db.commit()
    with pytest.raises(kind):
        db.commit()
    db.rollback()
    assert db.execute(BOTH).fetchone() == saved() == after


def test_foreign_keys_stay_off_when_a_baton_is_no_longer_valid(db, relay):
    db.execute("PRAGMA foreign_keys = OFF")
    relay.faults = [("bad baton", "PRAGMA")]
    assert (db.execute("PRAGMA foreign_keys").fetchone(), relay.faults) == ((0,), [])
