"""Each route of the HTTP face, with each kind of token."""

import json
from contextlib import closing
from http.client import HTTPConnection

TOKENS = {
    "metrics": "--metrics",
    "another shop's": "--volume depot --write",
    "reader": "--prefix shop",
    "consumer": "--prefix shop --consumer audit",
    "till": "--prefix shop --till",
    "writer": "--prefix shop --write",
    "all": "--all",
    "all tills": "--all --till",
    "operator": "--all --write",
}
OPERATORS = {"operator"}
OBSERVERS = OPERATORS | {"all", "all tills"}
WRITERS = OPERATORS | {"writer"}
TILLS = WRITERS | {"till", "all tills"}
READERS = TILLS | OBSERVERS | {"reader", "consumer"}
CONSUMERS = OPERATORS | {"consumer"}


def sql(statement):
    return {"requests": [{"type": "execute", "stmt": {"sql": statement}}, {"type": "close"}]}


SHOP = "/v1/volumes/shop"
# The request, its body, and the tokens that may send it.
ROUTES = [
    ("GET /metrics", None, OBSERVERS | {"metrics"}),
    ("GET /v1/status", None, OBSERVERS),
    ("GET /v1/status/volumes", None, OBSERVERS),
    (f"GET {SHOP}/status", None, OBSERVERS),
    (f"DELETE {SHOP}/transactions/1", None, OPERATORS),
    ("GET /v1/volumes?prefix=shop", None, READERS),
    ("GET /v1/feed?prefix=shop", None, READERS),
    (f"GET {SHOP}", None, READERS),
    (f"GET {SHOP}/pages?page=0", None, READERS),
    (f"GET {SHOP}/pages/0", None, READERS),
    (f"GET {SHOP}/export", None, READERS),
    (f"GET {SHOP}/diff?from=0&to=1", None, READERS),
    (f"GET {SHOP}/commits", None, READERS),
    (f"GET {SHOP}/feed?after=0", None, READERS),
    (f"POST {SHOP}/sql/v3/pipeline", sql("SELECT * FROM sales"), READERS),
    (f"POST {SHOP}/sql/v3/pipeline", sql("INSERT INTO sales VALUES (1)"), TILLS),
    ("POST /v1/volumes/shop-2/commits", {"base": 0, "note": "sale"}, TILLS),
    ("POST /v1/volumes/shop-2/turns?page=0", {}, TILLS),
    (f"POST {SHOP}/fork", {"to": "shop-3", "lsn": 1, "id": "fork"}, WRITERS),
    ("POST /v1/volumes/shop-3/restore", {"id": "undo", "base": 1, "lsn": 1}, WRITERS),
    ("DELETE /v1/volumes/shop-3?base=1", None, WRITERS),
    ("GET /v1/consumers", None, OBSERVERS),
    ("GET /v1/consumers/audit", None, OBSERVERS | CONSUMERS),
    ("GET /v1/feed?prefix=shop&consumer=audit", None, OBSERVERS | CONSUMERS),
    ("POST /v1/consumers/audit", {"cursors": {"shop": 1}}, CONSUMERS),
    ("POST /v1/consumers/audit/confirm", {}, CONSUMERS),
    ("DELETE /v1/consumers/audit", None, CONSUMERS),
]


def is_forbidden(node, token, request, body):
    with closing(HTTPConnection("127.0.0.1", node.port)) as http:
        content = None if body is None else json.dumps(body)
        http.request(*request.split(), content, {"Authorization": f"Bearer {token}"})
        answer = http.getresponse()
        return answer.status == 403 or ("/sql/" in request and b'"error"' in answer.read())


def test_each_route_takes_just_the_tokens_that_the_manual_names(start_cluster):
    cluster = start_cluster(nodes=1)
    cluster.run("sql", "shop", "CREATE TABLE sales(id)")
    tokens = {kind: cluster.run("token", *it.split()).strip() for kind, it in TOKENS.items()}
    wrong = {}
    for request, body, allowed in ROUTES:
        refused = {it for it in tokens if is_forbidden(cluster.nodes[0], tokens[it], request, body)}
        if misjudged := allowed ^ (set(tokens) - refused):
            wrong[request] = misjudged
    assert not wrong
