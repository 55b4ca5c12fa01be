import random
from concurrent.futures import ThreadPoolExecutor

import pytest

import fencepost
from fencepost import PAGE_BYTES, Write


def count_up(tx):
    count = int.from_bytes(tx.read(0)[:8], "little") + 1
    tx.write(0, count.to_bytes(8, "little"))
    return count


def test_writers_of_one_page_on_all_nodes_lose_no_update(cluster, volume):
    clients = [fencepost.Client(url) for url in cluster.urls]
    with ThreadPoolExecutor(12) as pool:
        done = list(pool.map(lambda n: clients[n % 3].transact(volume, count_up), range(120)))
    assert sorted((each.value, each.lsn) for each in done) == [(n, n) for n in range(1, 121)]


@pytest.mark.parametrize("seed", range(3))
def test_random_transactions_match_a_plain_model(client, other, volume, seed):
    draws = random.Random(seed)
    model = bytearray()

    def change(tx, steps, after):
        after[:] = model
        for kind, page, offset, data in steps:
            start = page * PAGE_BYTES
            if kind == "resize":
                tx.resize(page)
                after[:] = after[:start].ljust(start, b"\0")
            elif kind == "write":
                tx.write(page, data, offset)
                after[:] = after.ljust(start + PAGE_BYTES, b"\0")
                after[start + offset : start + offset + len(data)] = data
            else:
                assert tx.read(page) == after[start : start + PAGE_BYTES].ljust(PAGE_BYTES, b"\0")
                assert tx.page_count * PAGE_BYTES == len(after)

    def step(kind):
        offset = draws.choice([0, draws.randrange(PAGE_BYTES)])
        size = draws.choice([PAGE_BYTES - offset, draws.randint(1, PAGE_BYTES - offset)])
        return kind, draws.randrange(5), offset, bytes([draws.randrange(3)]) * size

    for _ in range(25):
        kinds = ["write", *draws.choices(["read", "write", "resize"], [4, 4, 1], k=8)]
        steps, after = [step(kind) for kind in kinds], bytearray()
        lsn = client.transact(volume, lambda tx, s=steps, a=after: change(tx, s, a)).lsn
        model = after
        snapshot = other.snapshot(volume, lsn)
        assert b"".join(snapshot.read_many(range(snapshot.page_count))) == model


def test_only_the_changed_bytes_of_a_page_travel(client, volume):
    client.commit(volume, 0, [Write(0, b"a" * PAGE_BYTES)])
    client.transact(volume, lambda tx: tx.write(0, tx.read(0)[:100] + b"bc" + tx.read(0)[102:]))
    with client.follow({volume: 1}) as feed:
        assert next(feed).writes == [Write(0, b"bc", 100)]


@pytest.mark.parametrize("ending", ["returns", "raises"])
def test_a_result_from_a_stale_state_is_not_given_out(client, other, volume, ending):
    other.transact(volume, count_up)
    runs = []

    def look(tx):
        runs.append(tx.read(0)[0])
        if runs[-1] < 2 and ending == "raises":
            raise LookupError("out of stock")
        return runs[-1]

    for expected in range(2, 12):
        other.transact(volume, count_up)
        assert client.transact(volume, look) == fencepost.Committed(expected, expected)


def test_a_function_that_raises_writes_nothing(client, volume):
    client.transact(volume, count_up)

    def fail(tx):
        count_up(tx)
        raise fencepost.Unavailable("the function's own error is not retried")

    with pytest.raises(fencepost.Unavailable, match="own error"):
        client.transact(volume, fail)
    assert client.head(volume).lsn == 1


def test_appenders_that_ask_for_the_size_do_not_overwrite_each_other(client, other, volume):
    def append(n):
        (client, other)[n % 2].transact(volume, lambda tx: tx.write(tx.page_count, bytes([n])))

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(append, range(30)))
    assert sorted(page[0] for page in client.snapshot(volume).read_many(range(30))) == [*range(30)]


def test_a_transaction_too_large_for_one_message(client, volume):
    pages = range(17_000)

    def fill(tx):
        for page in pages:
            tx.write(page, page.to_bytes(4, "little") * 1024)

    assert client.transact(volume, fill).lsn == 1
    read = client.transact(volume, lambda tx: tx.read_many(pages[::13])).value
    assert read == [page.to_bytes(4, "little") * 1024 for page in pages[::13]]


@pytest.mark.parametrize(
    "misuse",
    [
        lambda tx: tx.write(0, b"ab", PAGE_BYTES - 1),
        lambda tx: tx.write(0, b""),
        lambda tx: tx.write(-1, b"a"),
        lambda tx: tx.read(fencepost.PAGES_MAX),
        lambda tx: tx.resize(-1),
        lambda tx: (tx.write(0, b"a"), setattr(tx, "note", "n" * 2000)),
    ],
)
def test_misuse_is_a_value_error(client, volume, misuse):
    with pytest.raises(ValueError) as raised:
        client.transact(volume, misuse)
    assert isinstance(raised.value, fencepost.Error)
    assert list(client.volumes(volume)) == []


def test_an_async_function_is_refused(client, volume):
    async def sell(tx):
        count_up(tx)

    with pytest.raises(fencepost.Invalid, match="cannot be async"):
        client.transact(volume, sell)


def test_so_is_a_generator(client, volume):
    def sell(tx):
        yield count_up(tx)

    async def sell_later(tx):
        yield count_up(tx)

    for function in sell, sell_later:
        with pytest.raises(fencepost.Invalid, match="or a generator"):
            client.transact(volume, function)


def test_a_write_after_the_function_has_returned_is_refused(client, volume):
    kept = []
    client.transact(volume, kept.append)
    for late in lambda: kept[0].write(0, b"tea"), lambda: kept[0].resize(1):
        with pytest.raises(fencepost.Invalid, match="has returned"):
            late()
