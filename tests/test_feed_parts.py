"""The parts of a large commit."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from itertools import count, pairwise
from threading import Event
from urllib.request import ProxyHandler, Request, build_opener

from fencepost import PAGE_BYTES, Client, Write


def test_no_other_commit_comes_between_them(binary, cluster, volume):
    node, client = cluster.urls[0], Client(cluster.urls)
    small, large, stop = f"{volume}-small", f"{volume}-large", Event()
    pages = [Write(page, b"x" * PAGE_BYTES) for page in range(3000)]

    def sell():
        for base in count():
            client.commit(small, base=base, writes=[Write(0, b"sale", 0)])
            if stop.is_set():
                return

    command = [binary, "follow", "--prefix", volume, "--detail=changes", "--json", "--node", node]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as feed, ThreadPoolExecutor() as pool:
        events, selling = map(json.loads, feed.stdout), pool.submit(sell)
        try:
            seen = [next(events), next(events)]
            for base in range(15):
                saving = pool.submit(client.commit, large, base=base, writes=pages)
                for event in events:
                    seen.append({key: event.get(key) for key in ("volume", "lsn", "more")})
                    if event["volume"] == large and not event.get("more"):
                        break
                saving.result()
        finally:
            stop.set()
            feed.kill()
    selling.result()
    after_parts = [later["volume"] for part, later in pairwise(seen) if part.get("more")]
    assert set(after_parts) == {large}


def commits_over_http(url, last_lsn, last_id=""):
    """Each `commit` event with its id."""
    request = Request(url, headers={"Last-Event-ID": last_id})
    with build_opener(ProxyHandler({})).open(request) as lines:
        for line in lines:
            if line == b"event: commit\n":
                event = json.loads(next(lines)[5:])
                yield event, next(lines)[3:].decode().strip()
                if event["lsn"] == last_lsn and "more" not in event:
                    return


def test_over_http_they_add_up_to_the_one_event_that_is_the_default(cluster, volume):
    cluster.run("sql", volume, "CREATE TABLE first(x)")
    numbers = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 30000)"
    cluster.run("sql", volume, f"CREATE TABLE t AS {numbers} SELECT printf('%100d', i) x FROM n")
    cluster.run("sql", volume, "INSERT INTO first VALUES (1)")
    url = f"{cluster.urls[0]}/v1/volumes/{volume}/feed?rows=true&changes=true&after=0"
    before, (whole, whole_id), after = commits_over_http(url, 3)
    first, *parts, last = commits_over_http(f"{url}&parts=true", 3)
    assert (first, last) == (before, after)

    assert max(len(json.dumps(part)) for part, _ in parts) < 2 << 20 < len(json.dumps(whole)) / 4
    marks = [(part.get("part", 0), part.get("more", False), id) for part, id in parts]
    unfinished = [(number, True, before[1]) for number in range(len(parts) - 1)]
    assert marks == [*unfinished, (len(unfinished), False, whole_id)]
    for key in ("rows", "pages"):
        assert [entry for part, _ in parts for entry in part[key]] == whole[key]
    assert [part["schema"] for part, _ in parts if "schema" in part] == [whole["schema"]]
    assert list(commits_over_http(f"{url}&parts=true", 2, last_id=parts[2][1])) == parts
