"""An exception at any step of a feed or of `transact` loses nothing, and the program goes on."""

import gc
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import islice

import pytest
from interrupts import Late, interrupts

from fencepost._feed import Feed
from fencepost.v1 import fencepost_pb2 as pb

# Each commit's volume and LSN, and the sizes of its parts.
COMMITS = [("a", 1, [2, 1]), ("new", 1, [1, 1]), ("a", 2, [1])]


class History:
    """Stands for the nodes, for one node and for its stream, and serves from any cursors."""

    url = "the history"

    def __init__(self):
        self.node = self.current = self
        self.saved = {}

    def insist(self, ask):
        return ask(self)

    def call(self, method, request, reply):
        for at in request.cursors:
            self.saved[at.volume] = max(at.after, self.saved.get(at.volume, 0))
        return reply(share=1) if method == "Heartbeat" else reply()

    def stream(self, method, requests, reply):
        self._messages = self._serve(*requests)
        return self

    def _serve(self, request):
        after = {"a": 0, "bad": 0} | {at.volume: at.after for at in request.cursors}
        yield pb.FeedMessage(started=[pb.Cursor(volume=v, after=lsn) for v, lsn in after.items()])
        yield pb.FeedMessage(events=[pb.Event(volume="bad", trouble=pb.Failure(code="too_large"))])
        for volume, lsn, parts in (c for c in COMMITS if c[1] > after.get(c[0], 0)):
            rows = [pb.Row(table=str(n), key=pb.Record()) for n in range(sum(parts))]
            for size in parts:
                listed, rows = pb.Rows(columns=[pb.Columns()], rows=rows[:size]), rows[size:]
                state = pb.VolumeState(lsn=lsn)
                event = pb.Event(volume=volume, state=state, rows=listed, more=bool(rows))
                yield pb.FeedMessage(events=[event])
        pytest.fail("the feed has left something out")

    def wait(self):
        pass

    close = wait

    def __iter__(self):
        return self._messages

    def __next__(self):
        return next(self._messages)


@pytest.mark.parametrize("role", [{}, {"share": 0}], ids=["consumer", "worker"])
def test_a_feed_gives_each_row_once_and_saves_what_was_handled(role):
    expected = [(v, lsn, str(n)) for v, lsn, parts in COMMITS for n in range(sum(parts))]

    def consume():
        for event in events[-1:]:
            feed.ack(event)
        for event in islice(feed, 5 - len(events)):
            events.append(event)
            feed.ack(event)
        feed.close()

    for interrupt in interrupts():
        history, events = History(), []
        request = pb.FollowRequest(prefix="", rows=pb.RowFilter(), consumer="audit", **role)
        feed = Feed(history, request, 30, (troubles := []).append)
        if interrupt(consume):
            whole = {event.volume: event.lsn for event in events if not event.more}
            assert {volume: lsn for volume, lsn in feed.cursors.items() if lsn} == whole
            consume()
        assert [(e.volume, e.lsn, row.table) for e in events for row in e.rows] == expected
        assert len(troubles) == 1 and history.saved == {"a": 2, "bad": 0, "new": 1}


def count_up(tx):
    [count] = {int.from_bytes(tx.read(page)[:4], "little") for page in (0, 1)}
    for page in 0, 1:
        tx.write(page, (count + 1).to_bytes(4, "little"))
    return count + 1


def test_a_transaction_is_whole_or_absent_and_the_next_is_saved(client, volume):
    count, threads = client.transact(volume, count_up).value, set(threading.enumerate())
    for interrupt in interrupts():
        has_failed = interrupt(lambda: client.transact(volume, count_up, prefetch=[0]))
        before, count = count, client.transact(volume, count_up).value
        assert count - before in ((1, 2) if has_failed else (2,))
    gc.collect()
    for thread in set(threading.enumerate()) - threads:
        with suppress(RuntimeError):  # It has yet to start.
            thread.join(20)
            assert not thread.is_alive()


def test_no_stream_runs_grpcs_locks_in_the_thread_that_gets_signals(client, volume):
    """One that an exception left locked would stop every stream of the client."""

    def note(frame, event, _):
        if event == "call" and frame.f_code.co_name in ("__enter__", "wait"):
            modules.add(frame.f_globals["__name__"])

    modules = set()
    sys.setprofile(note)
    try:
        client.transact(volume, count_up)
        with client.follow({volume: 0}) as feed:
            next(feed)
    finally:
        sys.setprofile(None)
    assert "fencepost._stream" in modules and "threading" not in modules


def test_a_signal_while_a_feed_waits_spares_its_stream(client, volume):
    def wake(_, frame):
        if frame.f_code.co_name == "wait":
            raise Late

    client.commit(volume, 0)
    before = signal.signal(signal.SIGUSR1, wake)
    with client.follow(volume) as feed, ThreadPoolExecutor(1) as pool:
        stream, is_awake, main = feed._stream, threading.Event(), threading.get_ident()

        def ring():
            while not is_awake.wait(0.02):
                signal.pthread_kill(main, signal.SIGUSR1)

        ringing = pool.submit(ring)
        try:
            with pytest.raises(Late):
                next(feed)
        finally:
            signal.signal(signal.SIGUSR1, signal.SIG_IGN)
            is_awake.set()
            ringing.result()
            signal.signal(signal.SIGUSR1, before)
        client.commit(volume, 1)
        assert next(feed).lsn == 2 and feed._stream is stream
