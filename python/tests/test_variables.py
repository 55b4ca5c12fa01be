import pytest

import fencepost
from fencepost._sqlite import extension_path


def test_values_from_a_file_with_crlf_work(start_cluster, monkeypatch, tmp_path):
    cluster = start_cluster(nodes=1)
    values = {"NODE": cluster.urls[0], "TOKEN": "", "CA_FILE": "", "EXTENSION": "library.so"}
    for name, value in values.items():
        monkeypatch.setenv(f"FENCEPOST_{name}", f"{value}\r")
    with fencepost.Client() as client:
        assert client.commit("a", 0, page_count=1) == 1
    assert extension_path() == "library.so"

    monkeypatch.setenv("FENCEPOST_CA_FILE", f"{tmp_path}/absent.pem\r")
    with pytest.raises(FileNotFoundError) as missing:
        fencepost.Client()
    assert missing.value.filename == f"{tmp_path}/absent.pem"
