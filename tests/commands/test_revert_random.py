"""`fencepost revert` on random schemas and histories.

`REVERT_SEEDS=1000-9000` runs other seeds than those of CI.
"""

import json
import os
import subprocess
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

import pytest

from .revert_histories import COLUMNS, NOTE, Shop

SEEDS = range(*map(int, os.environ.get("REVERT_SEEDS", "0-300").split("-")))
SHOPS_IN_A_RUN = 300
# An old row cannot come back beside a later one that has its place.
REFUSALS = ["UNIQUE constraint failed", "have taken the keys"]


def revert(binary, cluster):
    """By volume, its line and the tables and keys that are left."""
    command = [binary, "revert", "--prefix=shop-", f"--note={NOTE}", "--json", "--at-once=4"]
    done = subprocess.run([*command, "--node", cluster.urls[0]], capture_output=True, text=True)
    lines, left = {}, defaultdict(set)
    for line in map(json.loads, done.stdout.splitlines()[:-1]):
        if "left" in line:
            key = line["key"]
            left[line["volume"]].add((line["table"], key.get("k", key.get("rowid"))))
        else:
            lines[line["volume"]] = line
    has_failed = any(line["state"] == "failed" for line in lines.values())
    assert done.returncode == (1 if has_failed else 5 if left else 0), done.stderr
    return lines, left


def values(row):
    return row and [row[column] for column in COLUMNS]


def check_later_work_is_intact(shop, final):
    before, after, *_ = shop.states
    latest = shop.states[-1]
    for row in latest.keys() | final.keys():
        old, new, late, end = (it.get(row) for it in (before, after, latest, final))
        if not end:
            assert new and not old, f"{row} is deleted, and the slip did not insert it"
            assert all(values(it.get(row)) == values(new) for it in shop.states[2:]), row
            continue
        if not late:
            assert old and not new, f"{row} is back, and the slip did not delete it"
            assert values(end) == values(old), row
        for column in COLUMNS if late else []:
            if end[column] != late[column]:
                assert old and new and end[column] == old[column], (row, column)
                assert all(it[row][column] == new[column] for it in shop.states[2:]), (row, column)
        assert end["parent"] in [it["parent"] for it in (old, late) if it], f"{row} has a stranger"
    assert len(set(final)) == sum(it[0][0] for it in counts(shop)), "a row is there twice"


def counts(shop):
    return shop.send([f"SELECT count(*) FROM {it.name}" for it in shop.tables])


def check_is_undone_or_listed(shop, final, left):
    before, after, *_ = shop.states
    for row in before.keys() | after.keys():
        old, new, end = (it.get(row) for it in (before, after, final))
        if old and new:
            changed = [it for it in COLUMNS if old[it] != new[it]]
            is_undone = all(end and end[it] == old[it] for it in changed)
        else:
            changed, is_undone = COLUMNS, bool(end) == bool(old)
        assert is_undone or any((row[0], it["key"]) in left for it in (old, new) if it), row
        # A price in a row that nobody has touched goes back, unless only a rowid finds that row.
        is_untouched = all(values(it.get(row)) == values(new) for it in shop.states[2:])
        if set(changed) <= {"a", "b"} and is_untouched and has_firm_key(shop, row[0]):
            assert is_undone, row


def has_firm_key(shop, name):
    return all(it.has_firm_key for it in shop.tables if it.name == name)


def check_is_sound(shop):
    assert shop.send(["PRAGMA integrity_check", "PRAGMA foreign_key_check"]) == [[["ok"]], []]


def search_flaws(shop):
    """The rows that only one of the first table and its index has."""
    if not shop.has_search:
        return set()
    index, rows = shop.send(["SELECT rowid, a, b FROM search", "SELECT tag, a, b FROM t"])
    return set(map(tuple, index)) ^ set(map(tuple, rows))


def check(shop, flaws, line, left):
    """Gives the kind of outcome."""
    final = shop.rows()
    is_plain = shop.is_quiet and (
        len(shop.states) == 2 or all(it.has_firm_key for it in shop.tables)
    )
    if line["state"] == "failed":
        assert final == shop.states[-1]
        assert not is_plain and any(it in line["message"] for it in REFUSALS), line["message"]
        return "refused"
    check_later_work_is_intact(shop, final)
    check_is_undone_or_listed(shop, final, left)
    check_is_sound(shop)
    assert search_flaws(shop) <= flaws
    assert not (is_plain and left)
    return "left" if left else "whole"


@pytest.mark.parametrize("first", SEEDS[::SHOPS_IN_A_RUN])
def test_later_work_is_intact_and_each_change_is_undone_or_listed(
    start_cluster, binary, extension, first
):
    cluster = start_cluster(1, latency="0")
    seeds = range(first, min(first + SHOPS_IN_A_RUN, SEEDS.stop))
    with ThreadPoolExecutor(4) as pool:
        shops = list(pool.map(lambda seed: Shop(cluster.urls[0], f"shop-{seed}", seed), seeds))
    flaws = [search_flaws(shop) for shop in shops]
    lines, left = revert(binary, cluster)
    outcomes, failures = Counter(), []
    for shop, its_flaws in zip(shops, flaws, strict=True):
        line, its_left = lines[shop.volume], left[shop.volume]
        try:
            outcomes[check(shop, its_flaws, line, its_left)] += 1
        except AssertionError as error:
            failures.append("\n".join([str(error), str(line), str(its_left), *shop.script]))
    assert not failures, f"{len(failures)} shops fail, such as:\n{min(failures, key=len)}"
    print(outcomes)
    assert outcomes["refused"] <= len(shops) // 10

    # A second run finds the same things left, and changes nothing.
    finals = [shop.rows() for shop in shops]
    _, again = revert(binary, cluster)
    for shop, final in zip(shops, finals, strict=True):
        assert (shop.rows(), again[shop.volume]) == (final, left[shop.volume]), shop.script
