#!/usr/bin/env python3
"""A SPAN-like margin model of 16 scenarios, as a risk worker's program. See docs/own-model.md.

Each underlying is scanned by itself, with its options, and the worst losses are added up:

    [risk]
    model = "groups"
    command = "python3 main.py"

Or the whole portfolio is scanned as one commodity. That suits a book of one family of products:

    model = "slack"
    command = "python3 main.py --together"
"""

import json
import math
import sys
from collections import defaultdict
from typing import Any

Holding = dict[str, Any]
Scenario = tuple[float, float]  # The price's move in scan ranges, and the volatility's factor.

MOVES = [quarters / 4 for quarters in range(-4, 5)]
SCENARIOS = [(move, factor) for move in MOVES if move != 0 for factor in (0.75, 1.25)]
# The 27 for which Headroom wants slack, in its order.
CELLS = [(move, factor) for factor in (0.75, 1, 1.25) for move in MOVES]


def normal(deviations: float) -> float:
    return math.erfc(-deviations / math.sqrt(2)) / 2


def value(holding: Holding, move: float, factor: float) -> float:
    """Of one unit, by Black's formula for an option."""
    price: float = holding["underlying_price"] + move * holding["scan_size"]
    if holding["kind"] in ("stock", "future"):
        return price
    strike: float = holding["strike"]
    deviation = factor * holding["volatility"] * math.sqrt(holding["expiry_days"] / 365)
    call = max(price - strike, 0)
    if price > 0 and deviation > 0:
        upper = math.log(price / strike) / deviation + deviation / 2
        call = price * normal(upper) - strike * normal(upper - deviation)
    return call if holding["kind"] == "call" else call - (price - strike)


def loss(holdings: list[Holding], scenario: Scenario) -> float:
    return math.fsum(
        each["quantity"] * each["multiplier"] * (each["value"] - value(each, *scenario))
        for each in holdings
    )


def scanning_risk(holdings: list[Holding]) -> float:
    return max(0, *(loss(holdings, scenario) for scenario in SCENARIOS))


def slack_of(holdings: list[Holding], margin: float) -> list[float]:
    """It is what lets a full account sell and hedge."""
    return [max(0, margin - loss(holdings, cell)) for cell in CELLS]


def run_apart(question: dict[str, Any]) -> dict[str, Any]:
    commodities = defaultdict(list)
    for holding in question["holdings"]:
        commodities[holding["underlying"]].append(holding)
    margins = {name: scanning_risk(holdings) for name, holdings in commodities.items()}
    groups = [
        {"underlyings": [name], "slack": slack_of(holdings, margins[name])}
        for name, holdings in commodities.items()
    ]
    return {"limit": question["equity"] - sum(margins.values()), "groups": groups}


def run_together(question: dict[str, Any]) -> dict[str, Any]:
    holdings = question["holdings"]
    margin = scanning_risk(holdings)
    return {"limit": question["equity"] - margin, "slack": slack_of(holdings, margin)}


def main() -> None:
    if sys.argv[1:] not in ([], ["--together"]):
        sys.exit(__doc__)
    run = run_together if sys.argv[1:] else run_apart
    for line in sys.stdin.buffer:
        question = json.loads(line)
        print(json.dumps({"id": question["id"], **run(question)}), flush=True)


if __name__ == "__main__":
    main()
