"""Every link between the manual's and the journal's pages leads to a file and a heading."""

import re
from functools import cache
from pathlib import Path

ROOT = Path(__file__).parent.parent


@cache
def anchors(page):
    text = re.sub(r"```.*?```", "", page.read_text(), flags=re.S)
    headings = (re.sub(r"\]\(.*?\)", "", it) for it in re.findall(r"^#+ (.*)$", text, re.M))
    return {re.sub(r"[^\w\- ]", "", it.lower()).replace(" ", "-") for it in headings}


def broken_links(page):
    for link in re.findall(r"\]\((?!http)([^)\s]+)\)", page.read_text()):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in anchors(target)):
            yield link


def test_no_link_is_broken():
    pages = [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("journal/**/*.md")]
    assert ROOT / "docs/tutorial.md" in pages
    assert [(page.name, link) for page in pages for link in broken_links(page)] == []


def test_a_missing_file_and_a_missing_heading_are_found(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("# A `shop`\n[a](#a-shop) [b](page.md#a-till) [c](other.md) [d](https://a.b)")
    assert list(broken_links(page)) == ["page.md#a-till", "other.md"]
