"""The parts of a large commit, in a feed of several volumes."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from itertools import count, pairwise
from threading import Event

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
