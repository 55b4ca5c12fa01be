"""Lists the prices that differ between two LSNs of the shop that tills.py makes.

    python examples/price_audit.py shop-7          # from its first commit until now
    python examples/price_audit.py shop-7 1 150

Both states open in one connection, and only the pages of `items` are fetched. `fencepost log`
shows each LSN with its time and note.
"""

import argparse
from contextlib import closing

from fencepost import connect, sqlite_uri

CHANGES = """
SELECT name, old.pence, new.pence
FROM (SELECT name FROM earlier.items UNION SELECT name FROM main.items)
LEFT JOIN earlier.items AS old USING (name)
LEFT JOIN main.items AS new USING (name)
WHERE old.pence IS NOT new.pence
ORDER BY name
"""


def price(pence: int | None) -> str:
    return "not listed" if pence is None else f"{pence / 100:.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description="Prices that differ between two LSNs.")
    parser.add_argument("volume")
    parser.add_argument("earlier", type=int, nargs="?", default=1)
    parser.add_argument("later", type=int, nargs="?", help="by default the head")
    args = parser.parse_args()

    with closing(connect(args.volume, lsn=args.later)) as db:
        db.execute("ATTACH ? AS earlier", [sqlite_uri(args.volume, lsn=args.earlier)])
        for name, old, new in db.execute(CHANGES):
            print(f"{name}: {price(old)} -> {price(new)}")


if __name__ == "__main__":
    main()
