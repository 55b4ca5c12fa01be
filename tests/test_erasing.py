"""The manual's way to erase one customer."""

import secrets
import sqlite3
import time
from contextlib import closing


def test_an_imported_customer_leaves_the_head_and_the_bucket(start_cluster, tmp_path):
    cluster, file, address = start_cluster(nodes=1), tmp_path / "shop.db", "erased@example.test"
    with closing(sqlite3.connect(file)) as db, db:
        db.execute("CREATE TABLE customers(email)")
        emails = (address if number == 500 else secrets.token_hex(30) for number in range(30_000))
        db.executemany("INSERT INTO customers VALUES (?)", ((email,) for email in emails))
    cluster.run("import", "shop", file)
    uploads = {key for key in cluster.keys("shards/") if ".upload" in key}
    assert uploads

    for sql in (f"DELETE FROM customers WHERE email = '{address}'", "VACUUM"):
        cluster.run("sql", "shop", sql)
        cluster.run("export", "shop", file)
        assert address.encode() not in file.read_bytes()

    # A node that starts looks at the setting at once.
    cluster.nodes[0].stop()
    cluster.run("retention", "1s", "--short")
    cluster.nodes[0].start()
    deadline = time.monotonic() + 120
    while uploads & set(cluster.keys("shards/")):
        assert time.monotonic() < deadline, "the import's upload stays"
        # Each flush is followed by a look for what has expired.
        cluster.run("sql", "shop", "UPDATE customers SET email = random() WHERE rowid = 1")
        time.sleep(0.5)
    cluster.run("verify")
