"""Tills of every kind that sell without a pause, while a test operates on their cluster."""

import json
import secrets
import ssl
import sys
import threading
import time
from contextlib import closing, suppress
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

import fencepost

SHOPS = 3
TILLS_OF_A_SHOP = 2
SALE_GAP_S = 0.02
PROBE_GAP_S = 0.2
# With a round trip, this is a silence after which an open transaction gives way to others.
PAUSE_S = 0.4
SALE = "INSERT INTO sales VALUES (?)"


class Access:
    """A token and the authorities to trust, if the cluster asks for them."""

    def __init__(self, token=None, ca_file=None):
        given = {"token": token, "ca_file": ca_file}
        self.options = {name: str(value) for name, value in given.items() if value}
        tls = HTTPSHandler(context=ssl.create_default_context(cafile=ca_file))
        self.http = build_opener(ProxyHandler({}), tls)
        self.headers = {"Authorization": f"Bearer {token}"}

    def send(self, method, url, body=None):
        content = json.dumps(body).encode() if isinstance(body, dict) else body
        with self.http.open(Request(url, content, self.headers, method=method), timeout=30) as it:
            return json.load(it)

    def sql(self, node, volume, *statements, baton=None):
        """Gives the baton and the last statement's rows."""
        requests = [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]
        url = f"{node}/v1/volumes/{volume}/sql/v3/pipeline"
        answer = self.send("POST", url, {"baton": baton, "requests": requests})
        assert all(result["type"] == "ok" for result in answer["results"]), answer
        return answer["baton"], answer["results"][-1]["response"]["result"]["rows"]


class Pauses(threading.Thread):
    """Notices when this whole process stands still, as in a long collection of its garbage."""

    def __init__(self):
        super().__init__(daemon=True)
        self._ticked_at, self._paused_until = time.monotonic(), 0.0
        self.is_over = threading.Event()
        self.start()

    def run(self):
        while not self.is_over.wait(SALE_GAP_S):
            now = time.monotonic()
            if now - self._ticked_at > PAUSE_S:
                self._paused_until = now
            self._ticked_at = now

    def any_since(self, began):
        return time.monotonic() - self._ticked_at > PAUSE_S or self._paused_until > began


class Selling:
    """Leaving the block checks that no sale has failed, and that each is saved once.

    Tills that use a client library give it all nodes. Those that send SQL over HTTP go to any node
    whose `/readyz` passed its last probe, as behind a load balancer. None repeats a sale, unless it
    stood still inside that sale and then got `SQLITE_BUSY`, as the manual says of silent clients.
    """

    def __init__(self, urls, access=None, kinds=("pages", "driver", "http")):
        self.urls = self.ready = list(urls)
        self.access = access or Access()
        self.sold = {f"{kind}-{shop}": [] for kind in kinds for shop in range(SHOPS)}
        self.failures = []
        self._waits = []
        self._is_over = threading.Event()
        tills = [volume for volume in self.sold for _ in range(TILLS_OF_A_SHOP)]
        self._threads = [threading.Thread(target=self._till, args=[it]) for it in tills]
        self._last_sale_began = dict.fromkeys(self._threads, 0.0)
        if "http" in kinds:
            self._threads.append(threading.Thread(target=self._keep_probing))

    def __enter__(self):
        for volume in self.sold:
            if not volume.startswith("pages"):
                self.access.sql(self.urls[0], volume, "CREATE TABLE sales(id)")
        # A node that has never been probed stops without notice.
        self._probe()
        # It must tick for exactly as long as tills sell, or a node's stall could pass for a pause.
        self._pauses = Pauses()
        for thread in self._threads:
            thread.daemon = True
            thread.start()
        self.await_sales("start")
        return self

    def __exit__(self, kind, *_):
        self._is_over.set()
        for thread in self._threads:
            thread.join()
        self._pauses.is_over.set()
        if kind is None:
            assert not self.failures, self.failures
            for volume, sold in self.sold.items():
                assert sorted(self._saved(volume)) == sorted(sold), volume

    def await_sales(self, step):
        """Waits for a new sale of each till, and prints the longest since the last step."""
        now = time.monotonic()
        while min(self._last_sale_began.values()) < now and not self.failures:
            time.sleep(0.05)
        assert not self.failures, (step, self.failures)
        waits, self._waits = self._waits, []
        print("{}: {} sales, the longest {:.2f} s in {}".format(step, len(waits), *max(waits)))

    def _till(self, volume):
        sales = getattr(self, f"_sales_by_{volume.split('-')[0]}")
        try:
            while not self._is_over.is_set():
                access = self.access
                with closing(sales(volume, access)) as ids:
                    while access is self.access and not self._is_over.wait(SALE_GAP_S):
                        began = time.monotonic()
                        self.sold[volume].append(next(ids))
                        self._waits.append((time.monotonic() - began, volume))
                        self._last_sale_began[threading.current_thread()] = began
        except Exception as error:
            self.failures.append((volume, repr(error), getattr(error, "read", str)()))

    def _sales_by_pages(self, volume, access):
        def sell(tx):
            tx.write(0, (int.from_bytes(tx.read(0)[:4], "big") + 1).to_bytes(4, "big"))
            tx.note = secrets.token_hex(8)
            return tx.note

        with fencepost.Client(self.urls, **access.options) as client:
            while True:
                yield client.transact(volume, sell, prefetch=[0]).value

    def _sales_by_driver(self, volume, access):
        with closing(fencepost.connect(volume, nodes=self.urls, **access.options)) as db:
            while True:
                with db:
                    db.execute(SALE, [sale := secrets.token_hex(8)])
                yield sale

    def _sales_by_http(self, volume, access):
        """Each takes two requests, so that one node must open what another has sealed."""
        while True:
            sale, began = secrets.token_hex(8), time.monotonic()
            insert = SALE.replace("?", f"'{sale}'")
            baton, _ = access.sql(secrets.choice(self.ready), volume, "BEGIN IMMEDIATE", insert)
            try:
                access.sql(secrets.choice(self.ready), volume, "COMMIT", baton=baton)
            except AssertionError as refusal:
                if "SQLITE_BUSY" in str(refusal) and self._pauses.any_since(began):
                    print(f"a till of {volume} stood still, and sells again", file=sys.stderr)
                    continue
                raise
            yield sale

    def _probe(self):
        def is_ready(url):
            with suppress(OSError):
                return self.access.http.open(f"{url}/readyz", timeout=3).read()

        self.ready = list(filter(is_ready, self.urls))

    def _keep_probing(self):
        while not self._is_over.wait(PROBE_GAP_S):
            self._probe()

    def _saved(self, volume):
        if not volume.startswith("pages"):
            _, rows = self.access.sql(self.urls[0], volume, "SELECT id FROM sales")
            return [sale["value"] for [sale] in rows]
        with fencepost.Client(self.urls, **self.access.options) as client:
            notes = [event.note for event in client.log(volume)]
            assert int.from_bytes(client.snapshot(volume).read(0)[:4], "big") == len(notes)
            return notes
