"""Nine tills in Node print the id that `.get()` gives as a receipt, while nodes are killed."""

import json
import subprocess
import time
from contextlib import ExitStack
from itertools import takewhile
from pathlib import Path

import pytest
from volumes import one, uri

ROOT = Path(__file__).parents[3]
TILLS, KILLS = 9, 12
TILL = """
const Database = require("better-sqlite3"), fs = require("fs");
const [extension, uri, till, stop, way] = process.argv.slice(1);
new Database(":memory:").loadExtension(extension).close();
const open = (uri) => new Database(uri, { fileMustExist: true });
let db;
// A till takes any freedom that the URI offers.
try { db = open(uri + "&returning=1"); } catch { db = open(uri); }
const insert = db.prepare("INSERT INTO sales(tag) VALUES (?) RETURNING id");
const alone = (tag) => insert.get(tag);
const inTransaction = db.transaction(alone).immediate;
let sell = way == "alone" ? alone : inTransaction;
for (let n = 0; !fs.existsSync(stop); n++) {
  const tag = `${till}.${n}`;
  try {
    fs.writeSync(1, JSON.stringify({ tag, id: sell(tag).id }) + "\\n");
  } catch (error) {
    fs.writeSync(1, JSON.stringify({ tag, error: error.code }) + "\\n");
    // Its author follows the refusal's advice.
    if (error.code == "SQLITE_ERROR") sell = inTransaction;
  }
}
"""


def sell_for_a_while(db):
    goal, deadline = one(db, "SELECT fencepost_head()") + 2 * TILLS, time.monotonic() + 60
    while one(db, "SELECT fencepost_head()") < goal:
        assert time.monotonic() < deadline, "the tills have stopped selling"
        time.sleep(0.05)


@pytest.mark.long
@pytest.mark.parametrize("way", ["alone", "in a transaction"])
def test_each_receipt_is_of_a_saved_sale(start_cluster, connect, extension, volume, tmp_path, way):
    cluster = start_cluster(latency="20-80")
    db = connect(None, on=cluster)
    db.execute("CREATE TABLE sales(id INTEGER PRIMARY KEY, tag TEXT)")
    modules = str(ROOT / ".tools/better-sqlite3/node_modules")
    env = cluster.env | {"NODE_PATH": modules, "SQLITE_USE_URI": "1"}
    with ExitStack() as stack:
        tills = []
        for index in range(TILLS):
            nodes = ",".join(cluster.urls[index % 3 :] + cluster.urls[: index % 3])
            arguments = [extension, uri(volume, nodes), str(index), tmp_path / "stop", way]
            log = stack.enter_context((tmp_path / f"{index}.log").open("w"))
            till = subprocess.Popen(["node", "-e", TILL, *arguments], env=env, stdout=log)
            tills.append(stack.enter_context(till))
            stack.callback(till.kill)
        for kill in range(KILLS):
            sell_for_a_while(db)
            cluster.nodes[kill % 3].kill()
            sell_for_a_while(db)
            cluster.nodes[kill % 3].start()
        (tmp_path / "stop").touch()
        assert [till.wait(60) for till in tills] == [0] * TILLS

    logs = [log.read_text().splitlines() for log in tmp_path.glob("*.log")]
    told = [json.loads(line) for log in logs for line in log]
    if way == "alone":
        # A bare `.get()` must give no receipt, whether or not a kill happens to meet it.
        bare = (takewhile(lambda line: '"SQLITE_ERROR"' not in line, log) for log in logs)
        assert [line for log in bare for line in log if '"id"' in line] == []
    receipts = {sale["tag"]: sale["id"] for sale in told if "id" in sale}
    saved = dict(db.execute("SELECT tag, id FROM sales"))
    assert {tag: number for tag, number in receipts.items() if saved.get(tag) != number} == {}
    assert len(receipts) >= KILLS * TILLS
    # Otherwise no kill has met a sale.
    assert any(sale.get("error", "SQLITE_ERROR") != "SQLITE_ERROR" for sale in told)
