"""better-sqlite3, which has habits of its own and a recent SQLite."""

import subprocess
from pathlib import Path

import pytest
from volumes import one, tea, uri

ROOT = Path(__file__).parents[3]
START = """
const Database = require("better-sqlite3"), { execFileSync } = require("child_process");
const [extension, binary, volume, uri] = process.argv.slice(1);
new Database(":memory:").loadExtension(extension).close();
const db = new Database(uri);
const elsewhere = (sql) => void execFileSync(binary, ["sql", volume, sql]);
const sellElsewhere = () => elsewhere("UPDATE stock SET count = count - 1");
"""


@pytest.fixture
def node(extension, binary, cluster, volume, shop, tmp_path):
    def node(program, **parameters):
        env = cluster.env | {
            "FENCEPOST_NODE": cluster.urls[1],
            "NODE_PATH": str(ROOT / ".tools/better-sqlite3/node_modules"),
            "SQLITE_USE_URI": "1",
        }
        arguments = [extension, binary, volume, uri(volume, cluster.urls[0], **parameters)]
        command = ["node", "-e", START + program, *arguments]
        return subprocess.check_output(command, env=env, cwd=tmp_path, text=True).strip()

    return node


SALE = """
db.function("overtake", sellElsewhere);
const sale = db.prepare("INSERT INTO stock VALUES ('jam', overtake()) RETURNING item");
"""
CALLS = ["sale.get()", "sale.run()", "sale.all()", "for (const row of sale.iterate()) break"]


@pytest.mark.parametrize("call", CALLS)
@pytest.mark.parametrize(
    ("form", "code"),
    [("%s", "SQLITE_ERROR"), ("db.transaction(() => { %s }).immediate()", "SQLITE_BUSY_SNAPSHOT")],
)
def test_no_call_gives_a_receipt_for_a_lost_sale(node, shop, form, code, call):
    program = f"""
    try {{ {form % call}; }} catch (error) {{ console.log(error.code); }}
    console.log(db.prepare("SELECT count(*) FROM stock").pluck().get());
    """
    assert node(SALE + program, turn=0.01).split() == [code, "1"]
    assert one(shop, "SELECT count(*) FROM stock") == 1


@pytest.mark.parametrize("end", ["", "db.close()", "rows = null; gc(); gc()"])
def test_a_lost_sale_whose_rows_are_abandoned_crashes_nothing(node, end):
    program = f"""
    require("v8").setFlagsFromString("--expose-gc");
    const gc = require("vm").runInNewContext("gc");
    db.exec("BEGIN");
    let rows = db.prepare("INSERT INTO stock VALUES ('jam', 1) RETURNING item").iterate();
    rows.next();
    sellElsewhere();
    try {{ {end} }} catch {{}}
    console.log("alive");
    """
    assert node(program, turn=0.01) == "alive"


FILE = """
const target = `file:${volume}?vfs=fencepost&turn=0.01`;
const file = new Database(":memory:");
file.exec("CREATE TABLE stock AS SELECT 'tea' AS item, 70 AS count");
"""


def test_a_backup_waits_for_its_turn(node, shop):
    # The backup's first lock reads the head, and its second waits behind this writer.
    program = """
    const { spawn } = require("child_process");
    const sale = "BEGIN; UPDATE stock SET count = 9 RETURNING 1;\\n.shell sleep 1\\nCOMMIT;\\n";
    const till = spawn("sqlite3", { stdio: ["pipe", "pipe", "inherit"] });
    till.stdin.end(`.load ${extension}\\n.open ${uri}\\n${sale}`);
    till.stdout.once("data", () => file.backup(target).then(() => console.log("copied")));
    """
    assert (node(FILE + program), tea(shop)) == ("copied", 70)


def test_a_backup_that_loses_its_turn_fails(node, shop):
    program = """
    file.backup(target, { progress: sellElsewhere }).catch((error) => console.log(error.code));
    """
    assert (node(FILE + program), tea(shop)) == ("SQLITE_IOERR", 9)


def test_the_lsn_after_a_vacuum_is_its_own(node):
    program = """
    db.exec("VACUUM");
    sellElsewhere();
    console.log(db.prepare("SELECT fencepost_lsn()").pluck().get());
    """
    assert node(program) == "2"


@pytest.mark.parametrize(
    "check",
    [
        "PRAGMA integrity_check",
        "SELECT * FROM pragma_quick_check",
        "BEGIN; SELECT * FROM stock; PRAGMA integrity_check",
    ],
)
def test_a_check_does_not_go_by_an_old_full_text_index(node, check):
    *before, check = check.split("; ")
    program = f"""
    db.exec("CREATE VIRTUAL TABLE words USING fts5(x); INSERT INTO words VALUES ('tea')");
    db.prepare("SELECT * FROM words('tea')").all();
    elsewhere("INSERT INTO words VALUES ('jam'); INSERT INTO words(words) VALUES ('optimize')");
    db.exec("{"; ".join(before)}");
    console.log(db.prepare("{check}").pluck().get());
    """
    assert node(program) == "ok"
