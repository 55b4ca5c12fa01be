"""Times one shop whose tills sell through Django's ORM, each in a process of its own.

    python benches/django_sale.py --tills 40 --rtt 20
    python benches/django_sale.py --postgres /usr/lib/postgresql/15/bin

A sale reads five prices, inserts itself and its lines, and lowers the stock. The servers are those
of `benches/transactions`. It prints a line of JSON, and fails if the books do not add up.
"""

import argparse
import json
import multiprocessing
import random
import subprocess
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from itertools import accumulate
from pathlib import Path
from typing import Any

import django
from django.conf import settings
from django.db import DatabaseError, connection, models, transaction

ITEMS, BASKET, STOCK = 20_000, 5, 1_000_000
SERVE = Path(__file__).with_name("transactions") / "serve.js"


class Shop:
    """Django must be set up before its models are defined."""

    def __init__(self) -> None:
        def model(table: str, **fields: Any) -> Any:
            meta = type("Meta", (), {"app_label": "shop", "db_table": table})
            return type(table, (models.Model,), {"__module__": __name__, "Meta": meta, **fields})

        number, key = models.IntegerField, {"on_delete": models.CASCADE}
        self.item = model(
            "item", sku=number(primary_key=True), name=models.TextField(), pence=number()
        )
        self.stock = model(
            "stock",
            item=models.OneToOneField(self.item, primary_key=True, **key),
            count=models.PositiveIntegerField(),
        )
        self.sale = model("sale", till=number(), at=models.TextField(), total=number())
        self.line = model(
            "line",
            sale=models.ForeignKey(self.sale, **key),
            item=models.ForeignKey(self.item, db_index=False, **key),
            pence=number(),
        )

    def open(self) -> None:
        with connection.schema_editor() as editor:
            for model in self.item, self.stock, self.sale, self.line:
                editor.create_model(model)
        items = [self.item(sku, f"item {sku}", 100 + sku % 400) for sku in range(ITEMS)]
        self.item.objects.bulk_create(items)
        self.stock.objects.bulk_create(self.stock(sku, STOCK) for sku in range(ITEMS))

    def sell(self, till: int, skus: list[int]) -> tuple[int, int]:
        with transaction.atomic():
            items = list(self.item.objects.filter(sku__in=skus))
            total = sum(item.pence for item in items)
            sale = self.sale.objects.create(till=till, at="2027-01-09T10:00:00Z", total=total)
            self.line.objects.bulk_create(
                self.line(sale=sale, item=item, pence=item.pence) for item in items
            )
            self.stock.objects.filter(item__in=skus).update(count=models.F("count") - 1)
        return sale.id, total

    def audit(self, told: list[tuple[int, int]]) -> dict[str, bool]:
        lines = self.line.objects.values_list
        taken = self.stock.objects.exclude(count=STOCK).values_list("item", "count")
        return {
            "sales": sorted(told) == sorted(self.sale.objects.values_list("id", "total")),
            "lines": sorted(told) == sorted(lines("sale").annotate(models.Sum("pence"))),
            "stock": Counter(lines("item", flat=True)) == {sku: STOCK - n for sku, n in taken},
        }


@dataclass
class Takings:
    told: list[tuple[int, int]] = field(default_factory=list)
    # Of the sales that ended in the measured time.
    times_s: list[float] = field(default_factory=list)
    errors: list[str] = field(default_factory=list)
    cpu_s: float = 0


def run_till(till: int, start: float, end: float, zipf: float) -> Takings:
    draw, takings = random.Random(), Takings()
    weights = list(accumulate((rank + 1) ** -zipf for rank in range(ITEMS)))
    while (began := time.monotonic()) < end:
        skus, cpu_s = set[int](), time.process_time()
        while len(skus) < BASKET:
            skus.update(draw.choices(range(ITEMS), cum_weights=weights))
        try:
            takings.told.append(shop.sell(till, sorted(skus)))
        except DatabaseError as error:
            takings.errors.append(str(error).partition("\n")[0][:80])
        else:
            if start <= (now := time.monotonic()) < end:
                takings.times_s.append(now - began)
                takings.cpu_s += time.process_time() - cpu_s
    return takings


def address(options: argparse.Namespace, ports: list[int]) -> dict[str, Any]:
    if options.postgres:
        place = {"NAME": "postgres", "USER": "postgres", "HOST": "127.0.0.1", "PORT": ports[0]}
        return {"ENGINE": "django.db.backends.postgresql", **place}
    nodes = ",".join(f"http://127.0.0.1:{port}" for port in ports)
    return {"ENGINE": "fencepost.django", "NAME": "shop", "HOST": nodes}


def measure(options: argparse.Namespace, server: "subprocess.Popen[str]") -> dict[str, Any]:
    global shop
    assert server.stdin and server.stdout
    asks, answers = server.stdin, server.stdout

    def cpu_s_at(moment: float) -> float:
        time.sleep(max(0, moment - time.monotonic()))
        print(file=asks, flush=True)
        return float(answers.readline())

    ports = json.loads(answers.readline())
    settings.configure(
        DATABASES={"default": address(options, ports["near"])},
        DEFAULT_AUTO_FIELD="django.db.models.AutoField",
    )
    django.setup()
    shop = Shop()
    shop.open()
    connection.close()
    connection.settings_dict.update(address(options, ports["far"]))
    start = time.monotonic() + options.warm_up
    end = start + options.seconds
    with ProcessPoolExecutor(options.tills, multiprocessing.get_context("fork")) as pool:
        runs = [pool.submit(run_till, n, start, end, options.zipf) for n in range(options.tills)]
        nodes_cpu_s = -cpu_s_at(start) + cpu_s_at(end)
        tills = [run.result() for run in runs]
    times = sorted(it for till in tills for it in till.times_s)
    audit = shop.audit([it for till in tills for it in till.told])
    return {
        "sales_per_s": round(len(times) / options.seconds),
        "p50_ms": round(times[len(times) // 2] * 1000),
        "p99_ms": round(times[len(times) * 99 // 100] * 1000),
        "till_cpu_ms": round(sum(till.cpu_s for till in tills) / len(times) * 1000, 2),
        "nodes_cpu_ms": round(nodes_cpu_s / len(times) * 1000, 2) or None,
        "errors": Counter(it for till in tills for it in till.errors),
        "wrong": [part for part, is_right in audit.items() if not is_right],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--binary", default="target/release/fencepost")
    parser.add_argument("--postgres", help="the folder of its programs, to time it instead")
    parser.add_argument("--latency", default="20-80", help="the bucket's, in milliseconds")
    parser.add_argument("--mode", choices=["serial", "concurrent"], help="of its transactions")
    parser.add_argument("--rtt", type=float, default=0, help="a till's round trip, likewise")
    parser.add_argument("--tills", type=int, default=40)
    parser.add_argument("--zipf", type=float, default=0, help="0.8 gives the shop best sellers")
    parser.add_argument("--warm-up", type=float, default=3, help="seconds that do not count")
    parser.add_argument("--seconds", type=float, default=10)
    options = parser.parse_args()
    command = ["node", str(SERVE), json.dumps({**vars(options), "suffix": ""})]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as it:
        result = measure(options, it)
    print(json.dumps(result))
    raise SystemExit(bool(result["wrong"]))


shop: Shop
if __name__ == "__main__":
    main()
