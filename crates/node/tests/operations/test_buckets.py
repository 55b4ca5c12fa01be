"""A node that starts on a bucket which will give trouble says so."""

import socket
import subprocess
import threading
from contextlib import suppress

import pytest


def test_an_endpoint_with_the_buckets_name_ends_the_node(start_cluster, binary, tmp_path):
    cluster = start_cluster(nodes=0)
    env = cluster.env | {"AWS_ENDPOINT_URL": f"{cluster.store.url}/test"}
    place = ["--store", cluster.store_url, "--listen", "127.0.0.1:0", "--cache-dir", tmp_path]
    node = subprocess.run(
        [binary, "node", *place], env=env, capture_output=True, text=True, timeout=60
    )
    assert node.returncode == 1
    assert "take the bucket's name out of AWS_ENDPOINT_URL" in node.stderr


# A status, and the header that its answers get. The second is MinIO's, with versioning suspended.
VERSIONS = b"200", b"x-amz-version-id: 7"
DELETE_MARKERS = b"404", b"x-amz-delete-marker: true"


def add_versions(listener, port, status=VERSIONS[0], header=VERSIONS[1]):
    """Passes connections on to the store, and adds a sign of versioning to its answers."""

    def pump(source, target):
        with suppress(OSError), source, target:
            while data := source.recv(1 << 16):
                if data.startswith(b"HTTP/1.1 " + status):
                    data = data.replace(b"\r\n", b"\r\n%s\r\n" % header, 1)
                target.sendall(data)

    with suppress(OSError):
        while True:
            ends = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            for way in ends, ends[::-1]:
                threading.Thread(target=pump, args=way, daemon=True).start()


def test_only_a_bucket_with_versioning_gets_a_warning_and_only_one(start_cluster):
    cluster = start_cluster(nodes=1)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        args = listener, cluster.store.port
        threading.Thread(target=add_versions, args=args, daemon=True).start()
        cluster.env["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{listener.getsockname()[1]}"
        cluster.add_node()
        for node in cluster.nodes:
            node.stop()
    logs = [node.log.read_text() for node in cluster.nodes]
    assert [log.count("NewerNoncurrentVersions") for log in logs] == [0, 1]


@pytest.mark.parametrize("sign", [VERSIONS, DELETE_MARKERS], ids=["enabled", "suspended"])
def test_erase_refuses_a_bucket_that_would_keep_old_versions(start_cluster, sign):
    cluster = start_cluster(nodes=1)
    cluster.run("sql", "shop", "CREATE TABLE customers(name); INSERT INTO customers VALUES (1)")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        args = listener, cluster.store.port, *sign
        threading.Thread(target=add_versions, args=args, daemon=True).start()
        cluster.env["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{listener.getsockname()[1]}"
        erase = ["erase", "shop", "--without-vacuum", "--wait", "1s"]
        with pytest.raises(AssertionError, match=r"nothing was erased.*has versioning"):
            cluster.run(*erase)
        assert not cluster.keys("retention")
        with suppress(AssertionError):
            cluster.run(*erase, "--trust-lifecycle")
        assert cluster.keys("retention")
