"""What a feed asks for after a break, and what it then delivers. The node is a script."""

from collections import deque
from itertools import islice

import pytest

import fencepost
from fencepost._errors import Unreachable
from fencepost._feed import Feed
from fencepost.v1 import fencepost_pb2 as pb

CUT = object()


class Script:
    """Stands for the nodes, for one node and for its stream. `steps` are sent in order."""

    url = "the script"

    def __init__(self):
        self.node = self.current = self
        self.steps, self.requests, self.share, self.saved = deque(), [], 1, {}
        self.saved_at_requests = []

    def insist(self, ask):
        return ask(self)

    def call(self, method, request, reply):
        assert method == "Heartbeat"
        self.saved |= {at.volume: at.after for at in request.cursors if at.after}
        return reply(share=self.share)

    def stream(self, method, requests, reply):
        self.requests += requests
        self.saved_at_requests.append(dict(self.saved))
        return self

    def leave(self, *_):
        pass

    close = wait = leave

    def __iter__(self):
        return self

    def __next__(self):
        step = self.steps.popleft()
        if callable(step):
            step()
            return pb.FeedMessage()
        if step is CUT:
            raise Unreachable("cut")
        return step


def started(*volumes):
    return pb.FeedMessage(started=[pb.Cursor(volume=volume, after=0) for volume in volumes])


def part(volume, rows, more):
    listed = pb.Rows(columns=[pb.Columns()], rows=[pb.Row(table="t", key=pb.Record())] * rows)
    event = pb.Event(volume=volume, state=pb.VolumeState(lsn=1), rows=listed, more=more)
    return pb.FeedMessage(events=[event])


def trouble(volume):
    return pb.FeedMessage(events=[pb.Event(volume=volume, trouble=pb.Failure(code="too_large"))])


def follow(script, on_trouble=None, **worker):
    rows = pb.RowFilter(snapshot=bool(worker), report_troubles=True)
    return Feed(script, pb.FollowRequest(prefix="", rows=rows, **worker), 30, on_trouble)


def work(script):
    """A worker, whose first stream has no share."""
    script.steps.appendleft(started())
    return follow(script, lambda _: None, consumer="audit", share=0)


def grant(script, feed, share):
    script.share = share
    feed.save()


def test_a_commit_whose_parts_were_discarded_at_a_trouble_comes_whole():
    script, troubles = Script(), []
    script.steps += [started("a"), part("a", 2, True), trouble("a"), CUT] * 2
    script.steps += [started("a"), part("a", 3, False)]
    with follow(script, troubles.append) as feed:
        assert [len(event.rows) for event in islice(feed, 3)] == [2, 2, 3]
    assert len(troubles) == 2


def test_a_trouble_is_raised_where_errors_have_no_add_note(monkeypatch):
    monkeypatch.setattr(fencepost.Error, "add_note", None, raising=False)
    script = Script()
    script.steps += [started("a"), trouble("a")]
    with follow(script) as feed, pytest.raises(fencepost.Error):
        next(feed)


def test_a_worker_asks_for_no_snapshot_of_a_commit_that_it_has_begun():
    script = Script()
    script.steps += [started(), part("new", 2, True), CUT, started("new"), part("new", 3, False)]
    with work(script) as feed:
        assert [len(event.rows) for event in islice(feed, 2)] == [2, 1]
    assert [request.rows.snapshot for request in script.requests] == [True, True, False]


def test_a_worker_takes_up_shares_after_it_lost_a_volume_in_trouble():
    script = Script()
    with work(script) as feed:
        script.steps += [started("a"), part("a", 2, True), trouble("a")]
        script.steps += [lambda: grant(script, feed, 2), started()]
        script.steps += [lambda: grant(script, feed, 3), started("b"), part("b", 1, False)]
        assert [event.volume for event in islice(feed, 2)] == ["a", "b"]
    assert [request.share for request in script.requests] == [0, 1, 2, 3]


def test_a_worker_saves_its_marks_before_it_regains_their_volume():
    script = Script()

    def regain():
        # A heartbeat that left before the mark has come back.
        feed._saver._granted = script.share = 3

    with work(script) as feed:
        script.steps += [started("a"), part("a", 1, False)]
        script.steps += [started(), regain, started("b"), part("b", 1, False)]
        event = next(feed)
        grant(script, feed, 2)
        feed.ack(event)
        assert next(feed).volume == "b"
    assert script.saved_at_requests[-1] == {"a": 1}


@pytest.mark.parametrize("end", [part("a", 3, False), trouble("a")], ids=["whole", "trouble"])
def test_no_other_volume_comes_inside_a_commit_after_a_break(end):
    script, got = Script(), []
    script.steps += [started("a", "b"), part("a", 2, True), CUT]
    script.steps += [started("a", "b"), part("b", 1, False), end]
    script.steps += [started("a", "b"), part("b", 1, False)]
    with follow(script, lambda it: got.append(it.volume)) as feed:
        while "b" not in got:
            got.append(next(feed).volume)
    assert got == ["a", "a", "b"]


def test_a_bare_cursor_takes_the_checksum_that_the_next_stream_gives():
    script = Script()
    for checksum in b"", b"c" * 16:
        at = pb.Cursor(volume="a", after=4, checksum=checksum)
        script.steps += [pb.FeedMessage(started=[at]), CUT]
    script.steps += [started("b"), part("b", 1, False)]
    with follow(script) as feed:
        next(feed)
    assert script.requests[-1].cursors[0].checksum == b"c" * 16


def test_a_worker_asks_for_the_rest_of_a_new_volumes_commit_whatever_others_have_saved():
    script = Script()
    script.steps += [started(), part("new", 2, True), CUT, started("new"), part("new", 3, False)]
    with work(script) as feed:
        list(islice(feed, 2))
    assert list(script.requests[-1].cursors) == [pb.Cursor(volume="new", after=0)]


def test_a_first_commit_that_came_in_part_does_not_go_on_as_a_snapshot():
    script = Script()
    script.steps += [started("new"), part("new", 2, True), CUT]
    script.steps += [started("new"), part("new", 3, False)]
    request = pb.FollowRequest(cursors=[pb.Cursor(volume="new")], rows=pb.RowFilter(snapshot=True))
    with Feed(script, request, 30) as feed:
        list(islice(feed, 2))
    assert not script.requests[-1].cursors[0].HasField("snapshot")


def test_a_node_that_ignores_the_wish_for_a_snapshot_is_refused():
    script = Script()
    script.steps += [pb.FeedMessage(started=[pb.Cursor(volume="a", after=3)])]
    request = pb.FollowRequest(cursors=[pb.Cursor(volume="a")], rows=pb.RowFilter(snapshot=True))
    with pytest.raises(fencepost.Invalid, match="too old to send a snapshot"):
        Feed(script, request, 30)


def test_a_signal_while_a_stream_starts_does_not_start_another():
    def wait():
        if len(script.requests) > 1:
            del script.wait
            raise KeyboardInterrupt

    script = Script()
    script.steps += [started("a"), CUT, started("a"), part("a", 1, False)]
    with follow(script) as feed:
        script.wait = wait
        with pytest.raises(KeyboardInterrupt):
            next(feed)
        assert len(script.steps) == 2 and next(feed).lsn == 1 and len(script.requests) == 2
