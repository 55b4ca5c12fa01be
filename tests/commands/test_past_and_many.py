"""SQL on past states and over a prefix, rehearsed migrations, and a volume's status."""

import json
import signal
import subprocess
from contextlib import closing
from datetime import datetime, timedelta, timezone

import libsql
import pytest

import fencepost


def lines(commands, *args):
    code, printed = commands.run(*args, "--json")
    return code, [json.loads(line) for line in printed.splitlines()]


def test_sql_reads_a_past_state_and_cannot_write_there(cluster, commands, volume):
    cluster.run("sql", volume, "CREATE TABLE t AS SELECT 1 n")
    cluster.run("sql", volume, "UPDATE t SET n = 2")
    cluster.run("sql", volume, "ALTER TABLE t ADD m DEFAULT 3")
    _, log = lines(commands, "log", volume)
    # The node uses one connection for all of these.
    for when, row in [
        (["--lsn=1"], {"n": 1}),
        ([], {"n": 2, "m": 3}),
        (["--time", log[1]["time"]], {"n": 2}),
    ]:
        assert lines(commands, "sql", volume, "SELECT * FROM t", *when) == (0, [row])
    for sql in ("UPDATE t SET n = 9", "BEGIN IMMEDIATE; DROP TABLE t; COMMIT", "VACUUM"):
        code, printed = commands.run("sql", volume, sql, "--lsn=3")
        assert code == 1 and "only reads" in printed
    assert "no LSN 4" in commands.run("sql", volume, "SELECT * FROM t", "--lsn=4")[1]
    assert commands.values("SELECT n FROM t") == [2]

    for url in cluster.urls:
        db = libsql.connect(f"{url}/v1/volumes/{volume}/at/{log[0]['time']}/sql/")
        for sql in ("BEGIN", "COMMIT", "SELECT 1"):
            db.execute(sql)
            assert db.execute("SELECT * FROM t").fetchall() == [(1,)]
        with pytest.raises(ValueError, match="only reads"):
            db.execute("DELETE FROM t")


def test_one_query_goes_to_every_volume_and_those_that_fail_are_named(cluster, commands, volume):
    def ask(sql, *options):
        code, printed = lines(commands, "sql", "--prefix", volume, sql, *options)
        return code, sorted(printed, key=str)

    for number in range(8):
        cluster.run("sql", f"{volume}-{number}", f"CREATE TABLE t AS SELECT {number} volume")
    rows = [{"volume": f"{volume}-{number}", "volume:1": number} for number in range(8)]
    assert ask("SELECT * FROM t") == (0, rows)
    assert ask("DELETE FROM t")[0] == ask("SELECT 1; SELECT 2")[0] == 1
    text = commands.run("sql", "--prefix", volume, typed="SELECT 'a' n FROM t WHERE volume = 3;")
    assert text == (0, f"volume\tn\n{volume}-3\ta\n")

    cluster.run("sql", f"{volume}-closed", "CREATE TABLE t(n)")
    cluster.run("delete", f"{volume}-closed")
    _, [_, last] = lines(commands, "log", f"{volume}-closed")
    cluster.run("sql", f"{volume}-0", "DELETE FROM t")
    cluster.run("sql", f"{volume}-new", "CREATE TABLE other(n)")
    assert ask("SELECT * FROM t", "--time", last["time"]) == (0, rows)
    code, printed = ask("SELECT * FROM t")
    assert code == 1 and [it for it in printed if "error" not in it] == rows[1:]
    assert {it.get("volume") for it in printed if "error" in it} == {f"{volume}-new", None}
    cluster.run("delete", f"{volume}-1")
    assert ask("SELECT * FROM t", "--time", last["time"]) == (0, rows)


def test_a_dry_run_finds_the_shop_that_would_fail_and_changes_none(cluster, commands, volume):
    for name, rows in (("a", "(1), (2)"), ("b".rjust(127 - len(volume), "x"), "(1), (1)")):
        cluster.run("sql", f"{volume}-{name}", f"CREATE TABLE t AS VALUES {rows}")
    script = commands.folder / "1.sql"
    script.write_text("CREATE UNIQUE INDEX i ON t(column1)")
    for _ in range(2):
        code, printed = lines(commands, "migrate", script, "--prefix", volume, "--dry-run")
        states = {line["volume"][-1]: line["state"] for line in printed if "state" in line}
        assert (code, states) == (1, {"a": "migrated", "b": "failed"})
    with fencepost.Client(cluster.urls) as client:
        assert [state.lsn for _, state in client.volumes(volume)] == [1, 1]
        assert not list(client.volumes("fencepost-dry-run"))
        # Retention tells the fork's shop by this name.
        assert list(client.log(f"fencepost-dry-run.{volume}-a"))


def test_a_volumes_status_names_its_turn_and_its_slow_statement_without_values(
    cluster, commands, extension, volume
):
    first, second, third = cluster.urls
    numbers = "WITH s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 300000)"
    cluster.run("sql", volume, "CREATE TABLE t(n, name)", "--node", first)
    for name in ("ann", "bob"):
        slow = f"{numbers} INSERT INTO t SELECT max(n), '{name}' FROM s"
        cluster.run("sql", volume, slow, "--node", first)
    with closing(fencepost.connect(volume, [second])) as db:
        db.execute("BEGIN IMMEDIATE")
        db.execute("INSERT INTO t VALUES (1, 2)")
        _, [status] = lines(commands, "status", volume, "--node", third)
    assert status["turn_holders"] == [second.removeprefix("http://")]
    assert status["homes"] == [first.removeprefix("http://")]
    assert (status["head"], status["silent"]) == (3, [])
    [costliest] = (it for it in status["statements"] if "max(n), ? FROM s" in it["sql"])
    assert costliest["runs"] >= 2
    code, text = commands.run("status", volume)
    assert code == 0 and costliest["sql"] in text and "ann" not in text
    assert "no volume" in commands.run("status", f"{volume}-none")[1]


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_dry_run_that_is_ended_leaves_no_copy_of_a_shop(start_cluster, commands, is_killed):
    cluster = start_cluster(nodes=1)
    commands.env = cluster.env | {"FENCEPOST_NODE": cluster.urls[0]}
    cluster.run("sql", "shop", "CREATE TABLE t AS SELECT 1 n")
    script = commands.folder / "1.sql"
    endless = "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i FROM s) SELECT max(i) FROM s"
    script.write_text(f"UPDATE t SET n = ({endless})")
    with fencepost.Client(cluster.urls) as client:
        with commands.start("migrate", script, "--prefix", "shop", "--dry-run") as dry:
            while not list(client.volumes("fencepost-dry-run")):
                assert dry.poll() is None
            dry.kill() if is_killed else dry.terminate()
        assert dry.returncode != 0
        assert cluster.run("sql", "--prefix", "", "SELECT n FROM t") == "volume\tn\nshop\t1\n"
        if is_killed:
            script.write_text("UPDATE t SET n = 2")
            cluster.run("migrate", script, "--volume", "shop")
        assert not list(client.volumes("fencepost-dry-run"))


@pytest.mark.parametrize("mishap", ["hangup", "deletion"])
def test_a_dry_run_that_is_disturbed_still_tries_the_real_rows(start_cluster, commands, mishap):
    cluster, fork = start_cluster(nodes=1), "fencepost-dry-run.shop"
    commands.env = cluster.env | {"FENCEPOST_NODE": cluster.urls[0]}
    cluster.run("sql", "shop", "CREATE TABLE t(n); INSERT INTO t VALUES (1), (1)")
    for number in range(10, 30):
        (commands.folder / f"{number}.sql").write_text(f"CREATE TABLE t{number}(n)")
    unique = "CREATE TABLE u(n UNIQUE); INSERT INTO u SELECT n FROM t"
    (commands.folder / "30.sql").write_text(f"CREATE TABLE IF NOT EXISTS t(n); {unique}")
    migrate = ("migrate", commands.folder, "--volume", "shop", "--dry-run")
    with fencepost.Client(cluster.urls) as client, commands.start(*migrate) as dry:
        while not list(client.volumes(fork)) and dry.poll() is None:
            pass
        if mishap == "hangup":
            dry.send_signal(signal.SIGHUP)
        else:
            commands.run("delete", fork)
        assert "UNIQUE constraint failed" in dry.communicate()[0]
        assert not list(client.volumes(fork))


def test_a_second_query_gives_the_chains_totals_or_nothing(cluster, commands, volume):
    def ask(then, first="SELECT * FROM t"):
        return commands.run("sql", "--prefix", volume, first, "--then", then, "--csv")

    for number in range(4):
        cluster.run("sql", f"{volume}-{number}", f"CREATE TABLE t AS SELECT 'tea' item, {number} n")
    total = "SELECT item, sum(n) n, count(DISTINCT volume) shops FROM results GROUP BY 1"
    assert ask(total) == (0, "item,n,shops\ntea,6,4\n")
    assert ask("SELECT count(*) n FROM results", "SELECT * FROM t WHERE 0") == (0, "n\n0\n")
    code, printed = ask("SELECT sum(m) FROM results")
    assert code == 1 and "results(volume, item, n)" in printed and "no such column: m" in printed
    assert ask('SELECT sum("m") FROM results')[0] == ask("")[0] == 1
    assert ask("SELECT sum(volume) FROM results", "SELECT n volume FROM t")[0] == 1
    assert commands.run("sql", f"{volume}-0", "SELECT 1", "--then", total)[0] == 1
    assert ask("DELETE FROM results")[0] == ask("SELECT 1; SELECT 2")[0] == 1

    cluster.run("sql", f"{volume}-new", "CREATE TABLE other(n)")
    code, printed = ask(total)
    assert code == 1 and "1 of 5 volumes" in printed and "tea" not in printed
    cluster.run("sql", f"{volume}-new", "CREATE TABLE t(n, item)")
    code, printed = ask(total)
    assert code == 1 and "other columns" in printed and "tea" not in printed


def test_a_column_in_double_quotes_that_a_shop_lacks_is_no_text(cluster, commands, volume):
    cluster.run("sql", f"{volume}-1", "CREATE TABLE t AS SELECT 5 pence")
    ask = ["sql", "--prefix", volume, "--csv", 'SELECT sum("pence") FROM "t"']
    assert commands.run(*ask) == (0, f'volume,"sum(""pence"")"\n{volume}-1,5\n')
    cluster.run("sql", f"{volume}-2", "CREATE TABLE t AS SELECT 7 price")
    code, printed = commands.run(*ask, "--then", "SELECT * FROM results")
    assert code == 1 and "no such column: pence" in printed


def test_an_empty_prefix_changes_no_shop(start_cluster, commands):
    cluster = start_cluster(nodes=1)
    commands.env = cluster.env | {"FENCEPOST_NODE": cluster.urls[0]}
    cluster.run("sql", "shop", "CREATE TABLE t AS SELECT 1 n")
    (script := commands.folder / "1.sql").write_text("DELETE FROM t")
    for command in ["migrate", script], ["revert", "--note", "1"]:
        code, printed = commands.run(*command, "--prefix", "")
        assert code == 2 and "cannot be empty" in printed
    assert cluster.run("sql", "shop", "SELECT n FROM t", "--csv") == "n\n1\n"


def test_csv_keeps_any_text_and_tells_null_from_empty(cluster, commands, volume):
    row = """'a,"b"' || char(10) || 'c' [x,y], '' e, NULL n, 1.5 r, x'ff' b"""
    cluster.run("sql", volume, f"CREATE TABLE t AS SELECT {row}")
    heading, line = '"x,y",e,n,r,b\n', '"a,""b""\nc","",,1.5,x\'ff\'\n'
    assert commands.run("sql", volume, "--csv", "SELECT * FROM t") == (0, heading + line)
    many = commands.run("sql", "--prefix", volume, "--csv", "SELECT * FROM t")
    assert many == (0, f"volume,{heading}{volume},{line}")


def test_a_token_for_only_some_shops_gives_no_total_and_reverts_nothing(guarded, binary):
    def run(token, *args):
        command = [binary, *args, "--node", guarded.urls[0], "--token", token]
        return subprocess.run(command, env=guarded.env, capture_output=True, text=True)

    wide, narrow = (
        guarded.run("token", "--write", "--prefix", it).strip() for it in ("shop-", "shop-1")
    )
    for shop in ("shop-1", "shop-2"):
        run(wide, "sql", shop, "CREATE TABLE t AS SELECT 1 n")
    total = ["sql", "--prefix=shop-", "SELECT n FROM t", "--then=SELECT sum(n) n FROM results"]
    assert run(wide, *total).stdout.split() == ["n", "2"]
    for command in (total, ["revert", "--prefix=shop-", "--note=push"]):
        assert "only some of the volumes" in run(narrow, *command).stderr


def test_no_command_takes_any_regions_token_for_the_chains(guarded, binary, tmp_path):
    def run(token, *args):
        command = [binary, *args, "--node", guarded.urls[0], "--token", token]
        return subprocess.run(command, env=guarded.env, capture_output=True, text=True)

    wide = guarded.run("token", "--write", "--prefix", "shop-").strip()
    script = tmp_path / "1.sql"
    script.write_text("DELETE FROM t")
    ask = ["sql", "--prefix=shop-", "SELECT n FROM t"]
    total = [*ask, "--then=SELECT sum(n) n FROM results"]
    scopes = [("--prefix", f"shop-{it}") for it in "ab1"] + [("--volume", "shop-a")]
    for _, shop in scopes[:3]:
        run(wide, "sql", shop, "CREATE TABLE t AS SELECT 1 n")
    for scope in scopes:
        narrow = guarded.run("token", "--write", *scope).strip()
        for command in (total, ["migrate", script, "--prefix=shop-"]):
            refused = run(narrow, *command)
            assert refused.returncode and "only some of the volumes" in refused.stderr
        asked = run(narrow, *ask)
        assert scope[1] in asked.stdout and "only some of the volumes" in asked.stderr
    whole = run(wide, *total)
    assert (whole.stdout.split(), whole.stderr) == (["n", "3"], "")


def test_no_total_is_read_before_its_time_has_come(cluster, commands, volume):
    def ask(time):
        return commands.run(
            "sql", "--prefix", volume, "SELECT n FROM t", "--time", time.isoformat()
        )

    cluster.run("sql", volume, "CREATE TABLE t AS SELECT 1 n")
    code, printed = ask(datetime.now(timezone.utc) + timedelta(hours=1))
    assert code == 1 and "still to come" in printed
    soon = datetime.now(timezone.utc) + timedelta(seconds=2)
    assert ask(soon)[0] == 0
    assert datetime.now(timezone.utc) > soon
