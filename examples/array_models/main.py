#!/usr/bin/env python3
"""Three clearers' models, as a risk worker's program. See docs/own-model.md.

    [risk]
    model = "arrays"
    command = "python3 main.py span span.csv"

span FILE  SPAN's risk arrays, with a row for each contract: its combined commodity, the charge for
           each calendar spread there, its delta, its minimum if short, and its 16 losses.
tims FILE  TIMS, with a row for each underlying: its product group, how far it moves down and up,
           and the part of a gain that offsets a loss. Any other moves by 15%, and stands alone.
var FILE   Historical value at risk at 99%, with a row for each day and a column of returns for each
           underlying.

The files beside this one are made up, for the sample firm. A file is read again once it has been
replaced. An instrument that it lacks can't be traded.
"""

import csv
import functools
import json
import math
import os
import sys
from typing import Any

Json = dict[str, Any]
Rows = list[dict[str, str]]

TIMS_MINIMUM = 0.375  # For each unit of an option, so 37.50 a contract.
TIMS_ALONE = {"down": "0.15", "up": "0.15", "offset": "1"}
VAR_TAIL = 0.01


def normal(deviations: float) -> float:
    return math.erfc(-deviations / math.sqrt(2)) / 2


def is_option(holding: Json) -> bool:
    return holding["kind"] in ("call", "put")


def value(holding: Json, move: float) -> float:
    """Of one lot, by Black's formula for an option."""
    price: float = holding["underlying_price"] * (1 + move)
    units: float = holding["multiplier"]
    if not is_option(holding):
        return units * price
    years = holding["expiry_days"] / 365
    price *= math.exp(-holding.get("carry_yield", 0) * years)
    strike: float = holding["strike"] * math.exp(-holding.get("carry_rate", 0) * years)
    deviation = holding["volatility"] * math.sqrt(years)
    call = max(price - strike, 0)
    if price > 0 and deviation > 0:
        upper = math.log(price / strike) / deviation + deviation / 2
        call = price * normal(upper) - strike * normal(upper - deviation)
    return units * (call if holding["kind"] == "call" else call - (price - strike))


def losses(holding: Json, moves: list[float]) -> list[float]:
    now = value(holding, 0)
    return [round(now - value(holding, move), 6) for move in moves]


class Span:
    def __init__(self, rows: Rows) -> None:
        self.contracts = {row["symbol"]: row for row in rows}

    def groups(self, holdings: list[Json]) -> list[Json]:
        groups: dict[str, Json] = {}
        for holding in holdings:
            if (row := self.contracts.get(holding["symbol"])) is None:
                continue
            group = groups.setdefault(
                row["commodity"], {"spread_charge": float(row["spread_charge"]), "instruments": []})
            group["instruments"].append({
                "symbol": holding["symbol"],
                "losses": [float(row[f"loss_{number}"]) for number in range(1, 17)],
                "delta": float(row["delta"]),
                "short_minimum": float(row["short_minimum"]),
            })
        return list(groups.values())


class Tims:
    def __init__(self, rows: Rows) -> None:
        self.classes = {row["underlying"]: row for row in rows}

    def groups(self, holdings: list[Json]) -> list[Json]:
        groups: dict[tuple[str, str], Json] = {}
        for holding in holdings:
            row = self.classes.get(holding["underlying"], TIMS_ALONE)
            name = ("group", row["group"]) if "group" in row else ("alone", holding["underlying"])
            group = groups.setdefault(name, {"offset": float(row["offset"]), "instruments": []})
            moves = [step / 5 * float(row["up" if step > 0 else "down"])
                     for step in range(-5, 6) if step != 0]
            minimum = TIMS_MINIMUM * holding["multiplier"] if is_option(holding) else 0
            group["instruments"].append({
                "symbol": holding["symbol"],
                "losses": losses(holding, moves),
                "long_minimum": min(minimum, holding["multiplier"] * abs(holding["value"])),
                "short_minimum": minimum,
            })
        return list(groups.values())


class HistoricalVar:
    def __init__(self, rows: Rows) -> None:
        self.rank = max(1, math.floor(VAR_TAIL * len(rows)))
        self.returns = {name: [float(row[name]) for row in rows]
                        for name in rows[0] if name != "day"}

    def groups(self, holdings: list[Json]) -> list[Json]:
        instruments = [
            {"symbol": each["symbol"], "losses": losses(each, self.returns[each["underlying"]])}
            for each in holdings if each["underlying"] in self.returns
        ]
        return [{"rank": self.rank, "instruments": instruments}]


Model = Span | Tims | HistoricalVar
MODELS: dict[str, type[Model]] = {"span": Span, "tims": Tims, "var": HistoricalVar}


@functools.lru_cache(maxsize=1)
def read_model(kind: str, path: str, _changed_ns: int) -> Model:
    with open(path, newline="", encoding="utf-8-sig") as file:
        return MODELS[kind](list(csv.DictReader(file)))


def answer(kind: str, path: str, holdings: list[Json]) -> Json:
    try:
        return {"groups": read_model(kind, path, os.stat(path).st_mtime_ns).groups(holdings)}
    except KeyError as column:
        return {"error": f"{path} lacks the column {column}"}
    except (OSError, ValueError, TypeError, IndexError, csv.Error) as cause:
        return {"error": f"{path} can't be read: {cause}"}


def main() -> None:
    if len(sys.argv) != 3 or sys.argv[1] not in MODELS:
        sys.exit(__doc__)
    for line in sys.stdin.buffer:
        question = json.loads(line)
        groups = answer(sys.argv[1], sys.argv[2], question["holdings"])
        print(json.dumps({"id": question["id"], **groups}), flush=True)


if __name__ == "__main__":
    main()
