"""The risk desk: it moves money, sets and lifts rules, watches positions and closes the books."""

import contextlib
import itertools
import time

import cues
import firm
import model
import record
from rig import history
from rig.console import Console
from rig.layout import EMBEDDED

PATIENCE_S = 60
WITHDRAWAL = 120_000 * firm.UNIT
CAPS = {"cash": 130_000 * firm.UNIT, "long": 600_000 * firm.UNIT, "flipping": 130_000 * firm.UNIT,
        "hedged": 130_000 * firm.UNIT}
BANS = (("account", "halted-0"), ("symbol", "BBB"), ("gateway", 1), ("desk", "halted"),
        ("quantity", 7))


def _cap_of(name):
    return CAPS[firm.ACCOUNTS[name].kind]


def _words_of_rule(kind, target):
    """The commands that set it and lift it."""
    if kind == "symbol":
        return ["restrict", target], ["unrestrict", target]
    if kind == "quantity":
        return ["controls", "--quantity-max", target], ["controls", "--quantity-max", 0]
    if kind == "cap":
        return ["cap", target, firm.decimal(_cap_of(target))], ["cap", target, "none"]
    scope = [kind] if kind == "firm" else [kind, target]
    # Only the halted account's orders may end before their scripts say.
    return ["kill", *scope, *["--cancel"] * (kind in ("account", "desk"))], ["revive", *scope]


class Operator:
    def __init__(self, layout):
        self._layout = layout
        self._log = record.Log(layout.record, "operator")
        self._ids = itertools.count(1)

    def work(self, stop):
        filled = itertools.cycle(firm.accounts_of("long", "flipping", "hedged"))
        for turn, account in enumerate(itertools.cycle(firm.accounts_of("cash"))):
            lower_limit = self.rule("cap", account.name) if turn % 2 else self._withdrawal(account)
            ban = self.rule(*BANS[turn % len(BANS)])
            with self.rule("cap", next(filled).name), lower_limit, ban:
                stop.wait(0.7)
            if turn == 2:
                self._transfer(firm.ACCOUNTS["deficit-0"], -2 * firm.ACCOUNTS["deficit-0"].equity)
            if stop.wait(0.7):
                return

    @contextlib.contextmanager
    def rule(self, kind, target=None):
        """Its times mean the same as a fault's."""
        setting, lifting = _words_of_rule(kind, target)
        began, held = self._command(setting)
        yield
        undone, at = self._command(lifting)
        self._log.write("rule", kind=kind, target=target, began=began, held=held, undone=undone,
                        at=at, **{"amount": _cap_of(target)} if kind == "cap" else {})

    @contextlib.contextmanager
    def _withdrawal(self, account):
        self._transfer(account, -WITHDRAWAL)
        yield
        self._transfer(account, WITHDRAWAL)

    def _transfer(self, account, amount):
        words = ["deposit" if amount > 0 else "withdraw", account.name, firm.decimal(abs(amount))]
        words += ["--confirm"] if amount < 0 else []
        # The second time must change nothing.
        began, at = self._command(words, times=2)
        self._log.write("transfer", began=began, at=at, account=account.name, amount=amount)

    def _command(self, words, times=1):
        """Returns when it was first asked for, and when it was first in force."""
        identity = f"{next(self._ids):x}"
        why, began, in_force = f"test-{identity}-end", time.monotonic(), []
        while len(in_force) < times:
            done = self._layout.command(*words, "--why", why, "--id", identity, "--timeout", 3)
            # A kill binds even while an exchange has yet to confirm its cancels.
            is_unconfirmed = done.returncode == 3 and "has not confirmed the cancels" in done.stdout
            if done.returncode == 0 or is_unconfirmed:
                in_force.append(time.monotonic())
            elif time.monotonic() > began + PATIENCE_S:
                raise RuntimeError(f"{words} never took effect: {done.stdout}{done.stderr}")
            else:
                time.sleep(0.1)
        self._log.write("command", words=" ".join(map(str, words)), why=why)
        return began, in_force[0]


def watch(layout, name, stop):
    log, console = record.Log(layout.record, f"watcher-{name}"), Console(layout)
    while not stop.wait(0.2):
        began = time.monotonic()
        if books := console.books_of(name):
            log.write("seen", began=began, **books)


def close_books(layout):
    """Once all orders have ended: records the books, exports the records and tries the limits."""
    log, console = record.Log(layout.record, "closer"), Console(layout)

    def is_settled(books):
        return not books["unabsorbed"] and not books["held_back"]

    _books_once(console, is_settled, PATIENCE_S)
    finals = _books_once(console, lambda books: not books["exposure"], 5)
    # A leader may have changed since, and holds budget back until the gateways have reported.
    if not all(map(is_settled, finals)):
        finals = _books_once(console, is_settled, PATIENCE_S)
    for books in finals:
        log.write("final", **books)
    # The embedded gateway has ended with its client, so its count is unknown.
    log.write("left_open", orders=sum(
        each["open_orders"] for each in console.get("overview")["gateways"]
        if each["open_orders"] is not None or f"gateway:{each['gateway']}" != EMBEDDED))
    log.write("actions", text=layout.command("actions").stdout)
    for table in record.EXPORTS:
        done = layout.command("export", table, layout.record / f"{table}.csv")
        if done.returncode:
            raise RuntimeError(f"export {table}: {done.stderr}")
    history.export(layout)
    log.write("net_fills", rows=layout.overtrade(0))
    price = cues.read(layout.folder)[0].price
    for books in finals:
        if firm.ACCOUNTS[books["account"]].kind in ("cash", "long", "flipping", "sunk"):
            for side in model.SIGNS:
                _probe(layout, log, books, side, price)


def _books_once(console, is_ready, patience_s):
    """All accounts' books, once all are ready or the time is up."""
    give_up = time.monotonic() + patience_s
    while True:
        all_books = [console.books_of(name) for name in firm.ACCOUNTS]
        is_late = time.monotonic() > give_up
        if all(all_books) and (is_late or all(map(is_ready, all_books))):
            return all_books
        if is_late:
            raise RuntimeError("some accounts' books can't be read")
        time.sleep(0.3)


def _probe(layout, log, books, side, price):
    """Orders just over all the room on that side, then most of it, which needs every budget back.

    The orders rest, and must leave the other side its room. In deficit, that is a whole flip.
    """
    account, position = firm.ACCOUNTS[books["account"]], books["position"]
    margin = firm.margin_of_lot(price)
    limit = books["cash"] + position * price - abs(position) * margin
    lots = max(limit, 0) // margin + abs(position) - model.SIGNS[side] * position
    for fits, quantity in ((False, lots + 1), (True, lots * 9 // 10)):
        if quantity < 1:
            continue
        give_up = time.monotonic() + 15
        while True:
            done = layout.command("order", side, account.name, account.symbol, quantity, "--price",
                                  firm.decimal(price), "--patience-ms", 1000, "--client",
                                  "client-0")
            # A refusal (4) means "can't tell now", so it is asked again.
            if done.returncode != 4 or time.monotonic() > give_up:
                break
        log.write("probe", account=account.name, side=side, fits=fits, exit_code=done.returncode,
                  output=done.stdout + done.stderr)
