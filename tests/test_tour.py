"""The tour of the code names only files that exist."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parent.parent


@pytest.mark.parametrize("page", ["architecture.md", "load.md"])
def test_each_path_in_the_tour_exists(page: str) -> None:
    text = (ROOT / "docs" / page).read_text()
    paths = re.findall(r"`([\w-]+/(?:src|c|patches)/[\w./-]*)`", text)
    assert len(paths) > 5
    assert [path for path in paths if not (ROOT / "crates" / path).exists()] == []
