"""Short SQL runs on a node's loop, for which every commit waits. Nothing long may."""

import json
import time
from http.client import HTTPConnection
from itertools import count

import pytest
from hrana import COUNT_TO, SHOP, TEA, Stream, metrics

# What the loop does anyway. On a busy machine, a long statement takes seconds.
UPKEEP_SHARE = 0.01
TEXT = "printf('%.{}c', 'a')"
SLOW_MATCH = f"x LIKE '%{'a' * 490}b'"
LONG = {
    "recursion": f"{COUNT_TO.format(2_000_000)} SELECT count(*) FROM n",
    "one row of matches": f"""WITH v(x) AS MATERIALIZED (SELECT {TEXT.format(60_000)})
        SELECT {", ".join([SLOW_MATCH] * 10)} FROM v""",
    "huge values": f"SELECT {', '.join(['length(hex(randomblob(3000000)))'] * 10)}",
    "a search": f"SELECT ltrim({TEXT.format(8000)}, printf('%.8000c', 'b') || 'a')",
    "a large answer": f"{COUNT_TO.format(150_000)} SELECT i, 'tea' FROM n",
    "a large request": f"SELECT count(*) FROM (VALUES {', '.join(['(1)'] * 300_000)})",
    "a large commit": f"""CREATE TABLE IF NOT EXISTS big(x);
        INSERT INTO big {COUNT_TO.format(4000)} SELECT randomblob(4000) FROM n""",
    "names that expand": "ATTACH (WITH a0 AS (SELECT 1), "
    + ", ".join(f"a{n + 1} AS (SELECT 1 FROM a{n}, a{n} b)" for n in range(30))
    + " SELECT * FROM a30) AS other",
}


class KeptAlive(Stream):
    """Its requests share a connection, as a driver's do."""

    def __init__(self, node, volume):
        super().__init__(node.url, volume)
        self.connection = HTTPConnection("127.0.0.1", node.port, timeout=30)

    def post(self, route, body):
        self.connection.request("POST", f"/v1/volumes/{self.volume}/sql/{route}", body)
        return self.connection.getresponse().read()


def runs_on_loop(node):
    return metrics(node.url)["loop_runs_total"]


@pytest.mark.parametrize("kind", LONG)
def test_long_sql_gives_the_loop_back_at_once(cluster, volume, kind):
    node = cluster.nodes[0]
    till = KeptAlive(node, volume).script(SHOP)
    request = {"type": "sequence", "sql": LONG[kind]}
    if kind == "a large answer":
        request = {"type": "execute", "stmt": {"sql": LONG[kind]}}

    # One run on the loop is not enough, as that may itself have been dropped there.
    streak, tries = 0, count()
    while streak < 3:
        assert next(tries) < 3000, "short SQL does not stay on the loop"
        before = runs_on_loop(node)
        assert till.one(TEA) == 10
        streak = streak + 1 if runs_on_loop(node) > before else 0
    before, began = node.thread_seconds("loop"), time.monotonic()
    till.post("v3/pipeline", json.dumps({"requests": [request]}).encode())
    upkeep = UPKEEP_SHARE * (time.monotonic() - began)
    assert node.thread_seconds("loop") - before - upkeep < 0.04
