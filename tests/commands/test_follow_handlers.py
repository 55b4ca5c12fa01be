"""`follow --consumer` saves a cursor only once its commit has been handled."""

import json
import sys
import time
from contextlib import ExitStack

import pytest

import fencepost
from fencepost import PAGE_BYTES, Write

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


def whole_pages(count):
    return [Write(page, b"x" * PAGE_BYTES) for page in range(count)]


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


def test_a_handler_gets_all_of_its_batch_though_follow_is_killed(shop):
    shop.client.commit(shop.name, 0, whole_pages(100))
    handler = f"kill -9 $PPID; sleep 0.2; cat > {shop.handled}"
    assert shop.commands.run(*shop.follow("--detail", "pages", "--exec", handler))[0] == -9
    assert sum(len(event["pages"]) for event in shop.events()) == 100


def test_follow_waits_for_its_handler_after_sigterm_though_it_has_no_consumer(shop):
    shop.sell(1)
    handler = f"kill $PPID; sleep 0.2; cat > {shop.handled}"
    assert shop.commands.run("follow", shop.name, "--after", "0", "--exec", handler)[0] == 0
    assert len(shop.events()) == 1


@pytest.mark.parametrize("recipient", [["--json"], ["--exec", "cat"]])
def test_all_parts_but_the_first_have_a_number(shop, recipient):
    for base in range(2):
        shop.client.commit(shop.name, base, whole_pages(1500))
    options = ["--after", "0", "--detail", "pages", "--limit", "2", *recipient]
    lines = map(json.loads, shop.commands.run("follow", shop.name, *options)[1].splitlines())
    parts = [line.get("part") for line in lines]
    assert len(parts) > 4 and parts == [None, *range(1, len(parts) // 2)] * 2


def test_a_batch_has_no_half_of_a_commit_that_a_reconnection_has_split(commands, start_cluster):
    cluster = start_cluster(nodes=1)
    others, folder = [f"shop-{number}" for number in range(8)], commands.folder
    # The first batch waits, while the large commit's first parts arrive.
    handler = "cat > $(mktemp batch-XXXXXX); until [ -e go ]; do sleep 0.05; done"
    options = ["--prefix", "shop-", "--after", "0", "--detail", "pages", "--node", cluster.urls[0]]
    with fencepost.Client(cluster.urls) as client:
        client.commit("shop-large", 0, whole_pages(1))
        client.commit("shop-large", 1, whole_pages(3000))
        options += ["--batch", "1", "--limit", str(2 + len(others)), "--exec", handler]
        with commands.start("follow", *options, cwd=folder) as follow:
            try:
                while not any(folder.glob("batch-*")):
                    assert follow.poll() is None
                    time.sleep(0.05)
                time.sleep(0.5)
                cluster.nodes[0].kill()
                cluster.nodes[0].start()
                for other in others:
                    client.commit(other, 0, whole_pages(1))
            finally:
                (folder / "go").touch()
            assert follow.wait(60) == 0
    sizes = []
    for batch in folder.glob("batch-*"):
        parts = [json.loads(line) for line in batch.read_text().splitlines()]
        assert len({(part["volume"], part["lsn"]) for part in parts}) == 1
        sizes.append(sum(len(part["pages"]) for part in parts))
    assert sorted(sizes) == [1] * (1 + len(others)) + [3000]


def test_a_line_that_a_crash_has_cut_short_spoils_no_other(shop):
    shop.sell(2)
    shop.handled.write_text('{"checksum":')
    for _ in range(2):
        with shop.handled.open("a") as file:
            assert shop.commands.run(*shop.follow("--json", "--limit", "1"), stdout=file) == (0, "")
    _, *lines = shop.handled.read_text().splitlines()
    assert [json.loads(line)["lsn"] for line in lines] == [1, 2]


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
