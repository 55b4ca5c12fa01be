"""A sink whose target does not take a row goes on once that row is skipped."""

import pytest

import fencepost

from .support import until


@pytest.mark.parametrize(("options", "skipped"), [([], "2-3"), (["--snapshot"], "1-3")])
def test_a_sink_that_retries_a_row_notices_its_skip(cluster, hook, post, volume, options, skipped):
    hook.answer = lambda request: 204 if len(request.body) < 600_000 else None
    cluster.run("sql", volume, "CREATE TABLE t AS SELECT 1 n")
    cluster.run("sql", volume, "INSERT INTO t VALUES (randomblob(600000))")
    assert any("may be too large" in line for line in post(*options).stderr)
    cluster.run("sql", volume, "DELETE FROM t WHERE n != 1")
    with fencepost.Client(cluster.urls) as client:
        until(lambda: options or 1 in (at.after for at in client.consumers()[volume].values()))
    cluster.run("skip", volume, skipped, "--consumer", volume)
    cluster.run("sql", volume, "INSERT INTO t VALUES (7)")
    until(lambda: {it["value"]["after"]["n"] for it in hook.messages} == {1, 7}, 60)
