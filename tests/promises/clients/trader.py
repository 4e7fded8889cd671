"""Decides what one client sends, and writes down all that it sends and gets back."""

import collections
import random
import time

import firm

CLIENTS_MAX = 8
KIND_WEIGHTS = {"cash": 10, "long": 10, "roomy": 7, "closing": 8, "deficit": 1, "halted": 2}
FATES = {"rest": 0, "fill": 1, "fill_in_parts": 2, "reject": 3}
LIFE_MAX_S = 6.0


def venue_data(request):
    """The simulated exchange's script for the order (docs/simulators.md)."""
    return FATES[request["fate"]] << 62 | request["fill"] << 32 | int(request["life_s"] * 1e6)


class Trader:
    def __init__(self, log, number, plan):
        self.log = log
        self.price = firm.OPENING_PRICE
        self._number = number
        self._plan = plan
        self._random = random.Random(plan["seed"] * CLIENTS_MAX + number)
        self._count = 0
        self._recent = collections.deque(maxlen=300)
        self._asked = {}
        self._open = {}  # Orders with no amend or cancel under way, by their latest tag.
        self._orphans = []

    def act(self, link):
        draw = self._random.random()
        if draw < 0.05 and self._recent:
            newest = self._random.random() < 0.3
            link.repeat(self._recent[-1] if newest else self._random.choice(self._recent))
        elif draw < 0.07 and self._orphans and link.way != "embedded":
            order = self._orphans.pop()
            self.log.write("cancel", tag=order["tag"], is_orphan=True)
            link.cancel(order)
        elif draw < 0.13 and (order := self._take_open()):
            self.log.write("cancel", tag=order["tag"])
            link.cancel(order)
        elif draw < 0.21 and (order := self._take_open()):
            self._send(link, self._amend_of(order))
        else:
            self._send(link, self._new_order())

    def on_answer(self, tag, reason, **details):
        self.log.write("answer", tag=tag, reason=reason, **details)
        request = self._asked.pop(tag, None)
        if request and reason == "none" and not request["replaces"]:
            self._offer(request)
        elif request and reason == "none":
            self._asked[-tag] = request

    def on_report(self, tag, kind, **details):
        self.log.write("report", tag=tag, kind=kind, **details)
        if kind == "amended" and tag and (request := self._asked.pop(-tag, None)):
            self._offer(request)
        elif kind in ("cancelled", "rejected"):
            self._open.pop(tag, None)

    def on_new_connection(self):
        """Orders of an earlier connection can't be amended. Some will be cancelled."""
        if self._open:
            self._orphans = list(self._open.values())[-40::3]
        self._open.clear()
        self._asked.clear()

    def _offer(self, request):
        if not firm.ACCOUNTS[request["account"]].is_swept:
            self._open[request["tag"]] = request

    def _take_open(self):
        if not self._open:
            return None
        return self._open.pop(self._random.choice(list(self._open)[-40:]))

    def _send(self, link, request):
        # Counting from the clock keeps tags apart when a killed client starts again.
        elapsed_ms = int((time.monotonic() - self._plan["start"]) * 1000)
        self._count = max(self._count + 1, elapsed_ms)
        request["tag"] = self._count * CLIENTS_MAX + self._number
        request["price"] = self.price + request["tag"]
        self._asked[request["tag"]] = request
        self._recent.append(request)
        self.log.write("sent", way=link.way, gateway=link.gateway, **request)
        link.send(request)

    def _amend_of(self, order):
        return {**order, "replaces": order["tag"], "quantity": self._random.randint(1, 14),
                "fate": "rest", "life_s": 0, "fill": 0}

    def _new_order(self):
        draw = self._random
        accounts = list(firm.ACCOUNTS.values())
        account = draw.choices(accounts, [KIND_WEIGHTS[each.kind] for each in accounts])[0]
        quantity = draw.randint(1, 10) if draw.random() < 0.97 else draw.randint(30, 150)
        sells = account.kind == "closing" or account.kind == "cash" and draw.random() < 0.5
        return {
            "account": account.name,
            "side": "sell" if sells else "buy",
            "quantity": quantity,
            "closes": account.kind == "closing" and draw.random() < 0.9,
            "patience_us": draw.choice((0, 0, 20_000)),
            "replaces": None,
            **self._script(account, quantity),
        }

    def _script(self, account, quantity):
        draw = self._random
        if account.is_swept:
            return {"fate": "rest", "life_s": 0, "fill": 0}
        if draw.random() < 0.02:
            return {"fate": "reject", "life_s": 0, "fill": 0}
        fill = 0
        if account.kind == "roomy" and draw.random() < 0.5:
            fill = draw.randint(1, quantity)
        elif account.kind != "cash" and draw.random() < self._plan["tight_fill_chance"]:
            fill = 1
        # Some orders outlive their gateway's recovery, so that the ledger has to adopt them.
        life_s = draw.uniform(2, LIFE_MAX_S) if draw.random() < 0.15 else draw.uniform(0.01, 0.5)
        return {"fate": draw.choice(("fill", "fill_in_parts")), "life_s": round(life_s, 3),
                "fill": fill}
