"""The size and the form of a web hook's requests."""

import subprocess
import time
from email.utils import formatdate
from pathlib import Path

import pytest
from independent.targets import Hook

from .support import ScriptedHook, copy_of, ends, numbers

ROWS = 3000


@pytest.fixture(autouse=True)
def rows(cluster, volume):
    cluster.run("sql", volume, f"CREATE TABLE t AS {numbers(ROWS)}")


def test_a_request_names_its_sender_and_has_at_most_512_kib(hook, post):
    requests = []
    hook.answer = lambda request: requests.append(request) or 204
    ends(post("--once"))
    assert 500 << 10 < max(len(it.body) for it in requests) <= 512 << 10
    assert all(it.headers["User-Agent"].startswith("fencepost/") for it in requests)


@pytest.mark.parametrize("refusals", [[504], [None], [413, None]], ids=str)
def test_requests_shrink_however_the_hook_shows_that_they_are_too_much(hook, post, refusals):
    def answer(request):
        if len(request.body) < 100_000:
            return 204
        refusals.append(refusals.pop(0))
        return refusals[-1]

    hook.answer = answer
    ends(post("--once"))
    assert copy_of(hook.messages) == list(range(1, ROWS + 1))


def test_a_large_row_at_which_the_hook_hangs_up_is_named(cluster, hook, post, volume):
    cluster.run("sql", volume, "INSERT INTO t VALUES (zeroblob(900000))")
    hook.answer = lambda request: 204 if len(request.body) < 1_000_000 else None
    assert f"a row of {volume} at LSN 2" in ends(post("--once"), 1)


def test_a_certificate_that_is_marked_as_an_authority_gets_advice(spawn, volume, tmp_path):
    with Hook(tmp_path, is_authority=True) as hook:
        assert "CA:FALSE" in ends(
            spawn("sink", hook.url, volume, "--consumer", volume, **hook.env), 1
        )


@pytest.mark.parametrize("status", [429, 503])
def test_a_hook_that_asks_to_wait_gets_no_smaller_request(hook, post, status):
    sizes = []
    hook.answer = lambda it: sizes.append(len(it.body)) or (status if len(sizes) < 4 else 204)
    ends(post("--once"))
    assert sizes[:4] == sizes[:1] * 4


@pytest.mark.parametrize(("status", "is_date"), [(429, False), (503, True)])
def test_no_request_comes_before_a_hooks_retry_after(hook, post, status, is_date):
    times = []

    def answer(_):
        times.append(time.time())
        hook.headers["Retry-After"] = formatdate(times[0] + 3, usegmt=True) if is_date else "2"
        return status if len(times) == 1 else 204

    hook.answer = answer
    ends(post("--once"))
    assert len(hook.messages) == ROWS and times[1] - times[0] >= 2


def test_a_name_whose_first_address_fails_is_tried_at_the_next(
    hook, spawn, binary, volume, tmp_path
):
    (tmp_path / "hosts").write_text("127.0.0.2 hook.localhost\n127.0.0.1 hook.localhost\n")
    mount = f'mount --bind {tmp_path / "hosts"} /etc/hosts && exec "$@"'
    own_hosts = ["--map-root-user", "--mount", "sh", "-c", mount, "sh"]
    if subprocess.run(["unshare", *own_hosts, "true"], capture_output=True).returncode:
        pytest.skip("a process cannot get a hosts file of its own here")
    addresses = []

    def answer(request):
        """The address that came first hangs up, which is quicker to try than silence."""
        addresses.append(request.server.server_address)
        return None if addresses[-1] == addresses[0] else 204

    with ScriptedHook(("127.0.0.2", hook.server_port)) as other:
        hook.answer = other.answer = answer
        url = f"http://hook.localhost:{hook.server_port}/"
        sink = [binary, "sink", url, volume, "--consumer", volume, "--once"]
        ends(spawn(*own_hosts, *sink, binary=Path("unshare")))
        other.shutdown()
    assert len(hook.messages + other.messages) == ROWS
