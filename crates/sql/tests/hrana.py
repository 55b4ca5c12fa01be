"""A small client of Hrana, which shows the tests what libSQL's own clients hide."""

import json
import re
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

HTTP = build_opener(ProxyHandler({}))
SHOP = "CREATE TABLE stock(item PRIMARY KEY, count); INSERT INTO stock VALUES('tea', 10)"
TEA = "SELECT count FROM stock WHERE item = 'tea'"
SELL = "UPDATE stock SET count = count - 1 WHERE item = 'tea'"
RICE = "INSERT INTO stock VALUES ('rice', 1)"
ITEMS = "SELECT item AS exclusive FROM stock ORDER BY rowid"
# Paths for the store's faults. While only its slots fail, a sequencer can still show that it is in
# charge, and so start transactions. Without its manifest too, it can for one lease at most.
SLOTS, LANES = "/lanes/00/0", "/lanes/"
COUNT_TO = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {})"


class SqlError(Exception):
    """Of a statement, or of a whole request. Only the latter's `body` has an `error`."""

    def __init__(self, body, status=200):
        super().__init__(f"{body.get('code', body.get('error'))}: {body['message']}")
        self.code, self.status, self.body = body.get("code"), status, body


class Stream:
    version = "v3"

    def __init__(self, node, volume, token=None, unsaved=False):
        self.option = "unsaved/" * unsaved
        self.node, self.volume, self.token = node, volume, token
        self.baton = self.lsn = self.home = None

    def post(self, route, body):
        headers = {"Authorization": f"Bearer {self.token}"} if self.token else {}
        url = f"{self.node}/v1/volumes/{self.volume}/sql/{self.option}{route}"
        try:
            with HTTP.open(Request(url, body, headers), timeout=30) as answer:
                self.lsn = int(answer.headers.get("Fencepost-Lsn", -1))
                self.home = answer.headers.get("Fencepost-Home")
                body = answer.read()
        except HTTPError as error:
            raise SqlError(json.load(error), error.code) from None
        if "error" in (head := json.loads(body.partition(b"\n")[0])):
            raise SqlError(head)
        return body

    def send(self, *requests):
        body, self.baton = {"baton": self.baton, "requests": requests}, None
        answer = json.loads(self.post(f"{self.version}/pipeline", json.dumps(body).encode()))
        self.baton = answer["baton"]
        for result in answer["results"]:
            if result["type"] == "error":
                raise SqlError(result["error"])
        return [result["response"].get("result") for result in answer["results"]]

    def run(self, *statements):
        """The rows of each statement. They go as one request."""
        results = self.send(*({"type": "execute", "stmt": {"sql": sql}} for sql in statements))
        return [[tuple(map(plain, row)) for row in result["rows"]] for result in results]

    def script(self, sql):
        self.send({"type": "sequence", "sql": sql})
        return self

    def one(self, sql):
        [[(value,)]] = self.run(sql)
        return value


def naming(name, base=0):
    """The statement that gives a transaction an id. A short name stands in for a random nonce."""
    return f"SELECT fencepost_id('{base}-{name:_>32}')"


def sequencer(cluster):
    with HTTP.open(f"{cluster.urls[0]}/v1/status") as answer:
        address = json.load(answer)["lanes"][0]["sequencer"]
    return next(node for node in cluster.nodes if node.url.endswith(address))


def metrics(url):
    with HTTP.open(f"{url}/metrics") as answer:
        lines = re.findall(r"^fencepost_sql_(\S+) (\S+)$", answer.read().decode(), re.MULTILINE)
    return {name: float(value) for name, value in lines}


def plain(value):
    return int(value["value"]) if value["type"] == "integer" else value.get("value")
