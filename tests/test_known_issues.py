"""docs/known-issues.md names each test that is expected to fail, and no other."""

import ast
import os
import re
from pathlib import Path

ROOT = Path(__file__).parent.parent
PAGE = ROOT / "docs/known-issues.md"
# The suites of Django and SQLAlchemy list what a node lacks, and not bugs.
SKIPPED = {ROOT / "python/suites"}
NOT_SOURCE = {"target", "node_modules", "dist"}


def sources():
    for folder, inner, files in os.walk(ROOT):
        inner[:] = [
            it
            for it in inner
            if it[0] != "." and it not in NOT_SOURCE and Path(folder, it) not in SKIPPED
        ]
        yield from (Path(folder, it) for it in files if it.endswith((".py", ".rs")))


def in_python(source):
    """The tests that reach an `xfail`: in their own text, or by the names that they use."""
    uses, marked = {}, {"xfail"}
    for statement in ast.parse(source).body:
        is_class = isinstance(statement, ast.ClassDef)
        for it in statement.body if is_class else [statement]:
            nodes = [*ast.walk(it)]
            nodes += [n for d in statement.decorator_list for n in ast.walk(d)] if is_class else []
            used = {getattr(n, field, None) for n in nodes for field in ("id", "attr", "arg")}
            stored = {n.id for n in nodes if isinstance(n, ast.Name) and type(n.ctx) is ast.Store}
            for name in [it.name] if hasattr(it, "name") else stored:
                uses[name] = used | {"pytestmark"}
    while more := {name for name, used in uses.items() if used & marked} - marked:
        marked |= more
    tests = {name for name in marked if name.startswith("test_")}
    assert tests or len(marked) == 1, f"keep {marked - {'xfail'}} in the file of its tests"
    return tests


def in_rust(source):
    return set(re.findall(r"^\s*#\[should_panic\b.*?\bfn (\w+)", source, re.M | re.S))


def expected_failures():
    found = {}
    for path in sources():
        source = path.read_text()
        mark, read = ("xfail", in_python) if path.suffix == ".py" else ("should_panic", in_rust)
        if mark in source:
            found |= dict.fromkeys(read(source), str(path.relative_to(ROOT)))
    return found


def disagreements(page, expected):
    listed = set()
    for row in re.findall(r"^\| (?!what sets it off).*", page, re.M):
        cell = row.split("|")[-2].strip()
        names = re.findall(r"`(\w+)`", cell)
        listed.update(names)
        if not names and not cell.startswith("None yet"):
            yield f'end this row with its test\'s name in backticks, or with "None yet": {row}'
    for name in sorted(expected.keys() - listed):
        yield f"add `{name}` of {expected[name]} to a row: | trigger | way round | `{name}` |"
    for name in sorted(listed - expected.keys()):
        yield f"`{name}` is not expected to fail: delete its row if the bug is fixed"


def test_the_known_issues_and_the_expected_failures_agree():
    found = list(disagreements(PAGE.read_text(), expected_failures()))
    assert not found, "\n".join(["In docs/known-issues.md:", *found])


def test_a_missing_row_a_stale_one_and_an_empty_cell_are_found():
    page = """
| what sets it off, and what you see | how to avoid it | test |
|---|---|---|
| A `stall`. | Wait. | `open`, `fixed` |
| A crash. | Wait. | None yet. Run `fencepost bench`. |
| A leak. | Wait. | |
"""
    empty, missing, stale = disagreements(page, {"open": "a.py", "new": "b.rs"})
    assert "A leak" in empty and "add `new` of b.rs" in missing and "`fixed` is not" in stale


def test_each_way_to_mark_a_test_is_found():
    python = """
MISS = pytest.mark.xfail(strict=True)
CASES = [1, pytest.param(2, marks=MISS)]
@pytest.fixture(params=CASES)
def till(request): ...
@pytest.mark.xfail
def test_own(): ...
@MISS
async def test_shared(): ...
@pytest.mark.parametrize("n", CASES)
def test_parameter(n): ...
def test_fixture(till): ...
def test_sound():
    "No xfail."
@MISS
class TestAll:
    def test_method(self): ...
"""
    names = "own", "shared", "parameter", "fixture", "method"
    assert in_python(python) == {f"test_{name}" for name in names}
    assert in_python("pytestmark = pytest.mark.xfail\ndef test_a(): ...") == {"test_a"}
    rust = """
#[test]
#[should_panic(expected = "a miss")]
#[ignore]
async fn open() {}
// #[should_panic]
#[test]
fn sound() {}
"""
    assert in_rust(rust) == {"open"}
