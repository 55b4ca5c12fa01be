"""`follow --consumer` saves a cursor only once its commit has been handled."""

import json
import sys
from contextlib import ExitStack

import pytest

import fencepost
from fencepost import Write

COMMITS = 20
# Appends its commits to a file, and dies at the one whose LSN it is given.
BRIDGE = """
import json, os, sys, time
for line in sys.stdin:
    if json.loads(line)["lsn"] == int(sys.argv[2]):
        if sys.argv[3] == "kill":
            time.sleep(1.5)  # A save that began too early has landed by then.
            os.kill(os.getppid(), 9)
        sys.exit(7)
    with open(sys.argv[1], "a") as handled:
        handled.write(line)
"""


class Shop:
    def __init__(self, commands, client):
        self.commands, self.client, self.name = commands, client, commands.volume
        self.handled = commands.folder / "handled"
        self.handled.touch()
        (commands.folder / "bridge.py").write_text(BRIDGE)

    def sell(self, count, note=""):
        for base in range(count):
            self.client.commit(self.name, base, [Write(0, b"sale", 0)], note=note)

    def follow(self, *options):
        return ("follow", self.name, "--consumer", self.name, *options)

    def bridge(self, dies_at=0, how="exit"):
        script = self.commands.folder / "bridge.py"
        return "--exec", f"exec {sys.executable} {script} {self.handled} {dies_at} {how}"

    def events(self):
        return [json.loads(line) for line in self.handled.read_text().splitlines()]

    def saved(self):
        with self.client.follow(self.name, consumer=self.name) as feed:
            return feed.cursors[self.name]


@pytest.fixture
def shop(commands, cluster):
    with fencepost.Client(cluster.urls) as client:
        yield Shop(commands, client)


@pytest.mark.parametrize("role", [[], ["--worker"]])
def test_a_handler_that_fails_gets_its_batch_again(shop, role):
    shop.sell(COMMITS)
    code, said = shop.commands.run(*shop.follow(*role, "--batch", "4", *shop.bridge(dies_at=11)))
    assert code == 1 and "the handler failed (exit status: 7)" in said
    saved = shop.saved()
    assert 7 <= saved <= 10
    rest = shop.follow(*role, "--limit", str(COMMITS - saved), *shop.bridge())
    assert shop.commands.run(*rest)[0] == 0
    lsns = [event["lsn"] for event in shop.events()]
    assert lsns == [*range(1, 11), *range(saved + 1, COMMITS + 1)]
    assert shop.saved() == COMMITS


def test_a_crash_during_a_batch_saves_none_of_it(shop):
    shop.sell(COMMITS)
    assert shop.commands.run(*shop.follow(*shop.bridge(dies_at=11, how="kill")))[0] == -9
    assert shop.saved() <= 10


def test_a_signal_lets_the_handler_finish_and_saves_its_batch(shop):
    shop.sell(1)
    handler = f"kill $PPID; sleep 0.2; cat > {shop.handled}"
    assert shop.commands.run(*shop.follow("--exec", handler)) == (0, "")
    assert (len(shop.events()), shop.saved()) == (1, 1)


def test_a_handler_that_leaves_input_unread_has_not_handled_it(shop):
    shop.sell(1)
    code, said = shop.commands.run(*shop.follow("--limit", "1", "--exec", "true"))
    assert code == 1 and "unread" in said and shop.saved() == 0


def test_a_note_reaches_the_handler_as_text(shop):
    planted = shop.commands.folder / "planted"
    note = f"'\"; touch {planted}; $(touch {planted})\n{{}}"
    shop.sell(1, note)
    assert shop.commands.run(*shop.follow("--limit", "1", *shop.bridge())) == (0, "")
    assert [event["note"] for event in shop.events()] == [note] and not planted.exists()


@pytest.mark.parametrize("role", [[], ["--worker"]])
def test_a_pipe_saves_nothing_unless_it_is_told_to(shop, role):
    shop.sell(3)
    code, said = shop.commands.run(*shop.follow(*role, "--limit", "2"))
    assert code == 0 and "LSN 2" in said and "no cursor is saved" in said
    assert shop.saved() == 0
    code, said = shop.commands.run(*shop.follow(*role, "--limit", "2", "--save-printed"))
    assert code == 0 and "Warning" not in said and shop.saved() == 2


@pytest.mark.parametrize("recipient", ["handler", "pipe", "file"])
def test_what_was_handled_is_saved_when_the_feed_fails(shop, recipient):
    shop.commands.values("CREATE TABLE t(x)")
    shop.client.commit(shop.name, 1, [Write(0, b"no database", 0)])
    assert shop.commands.run("restore", shop.name, "--lsn", "1")[0] == 0
    options = {"handler": shop.bridge(), "pipe": ["--save-printed"], "file": []}[recipient]
    with ExitStack() as stack:
        file = {"stdout": stack.enter_context(shop.handled.open("w"))} if not options else {}
        assert shop.commands.run(*shop.follow("--rows", *options), **file)[0] == 1
    assert shop.saved() == 1
    assert shop.commands.run("skip", shop.name, "2-3", "--consumer", shop.name)[0] == 0
