"""An index that keeps the extension from writing to its table does not pass in silence."""

import json
import re
import subprocess
from urllib.request import urlopen

import pytest

TABLE = "CREATE TABLE sale(at, total);"
DATED = "CREATE INDEX day ON sale(date(at));"


@pytest.mark.parametrize(
    ("script", "warned"),
    [
        (f"{TABLE} {DATED}", ["day"]),
        (f"{TABLE} BEGIN; {DATED} COMMIT; CREATE INDEX plain ON sale(at);", ["day"]),
        (f"{TABLE} {DATED} SELECT * FROM mistyped;", ["day"]),
        (f"{TABLE} {DATED} BEGIN; DELETE FROM sale;", ["day"]),
        ("CREATE TABLE sale(at, day AS (date(at)) UNIQUE);", ["sqlite_autoindex_sale_1"]),
        (f"{TABLE} BEGIN; {DATED} ROLLBACK;", []),
        (f"{TABLE} CREATE INDEX plain ON sale(at);", []),
    ],
)
def test_the_shell_warns_of_one_that_was_saved(cluster, binary, volume, script, warned):
    command = [binary, "sql", volume, script, "--node", cluster.urls[0]]
    said = subprocess.run(command, capture_output=True, text=True).stderr.splitlines()
    warnings = [line for line in said if line.startswith("Warning:")]
    assert [line.split('"')[1] for line in warnings] == warned
    assert all("cannot write to its table" in line for line in warnings)


def test_the_node_logs_and_counts_one_from_a_driver(start_cluster):
    [node] = start_cluster(nodes=1).nodes

    def count_after(sql):
        body = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": sql}}]})
        urlopen(f"{node.url}/v1/volumes/shop/sql/v3/pipeline", body.encode()).close()
        with urlopen(f"{node.url}/metrics") as metrics:
            return int(re.findall(rb"_sql_unshared_indexes_total (\d+)", metrics.read())[0])

    assert count_after(TABLE) == 0
    assert (counted := count_after(DATED)) > 0
    for harmless in "CREATE INDEX plain ON sale(at)", "ALTER TABLE sale ADD till":
        assert count_after(harmless) == counted
    node.stop()
    assert 'in shop, the new index "day" belongs to the nodes' in node.log.read_text()
