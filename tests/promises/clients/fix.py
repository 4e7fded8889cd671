"""A FIX client. A request's ClOrdID is its tag, and a cancel's is `c` and the order's tag."""

import firm
from clients.fix_session import Session
from clients.trader import venue_data

POSS_RESEND = {97: "Y"}
DUPLICATE_ORDER = "6"


class FixLink:
    way = "fix"

    def __init__(self, trader, home, plan, name):
        self.gateway = home
        self._trader = trader
        self._session = Session(plan["fix"][home], name, plan["secret"], f"HEADROOM{home}")
        self._logons = 0
        self._resets = 1  # The first Logon has one.
        self._unsettled = {}  # By tag, until it is denied or acknowledged.
        self._approved = set()
        self._exec_ids = set()
        self._answered_here = set()  # Since the last logon, so the gateway can't have forgotten.

    @property
    def is_up(self):
        return self._session.is_up

    @property
    def is_settled(self):
        return not self._unsettled

    def send(self, request):
        self._unsettled[request["tag"]] = request
        self._session.send(*self._message(request))

    def repeat(self, request):
        kind, fields = self._message(request)
        if kind == "D":
            plain = request["tag"] in self._answered_here and request["quantity"] % 2 == 0
            self._trader.log.write("repeat", tag=request["tag"])
            self._session.send(kind, fields if plain else {**POSS_RESEND, **fields})

    def cancel(self, request):
        self._session.send("F", {11: f"c{request['tag']}", 41: request["tag"]})

    def poll(self, wait_s):
        for message in self._session.receive(wait_s):
            self._on_message(message)
        if self._resets < self._session.resets:
            self._resets = self._session.resets
            self._trader.log.write("reset", gateway=self.gateway)
        if self._logons != self._session.logons:
            self._logons = self._session.logons
            for request in list(self._unsettled.values()):
                kind, fields = self._message(request)
                self._session.send(kind, {**POSS_RESEND, **fields})

    def on_failure(self):
        self._session.close()
        self._answered_here.clear()
        self._trader.on_new_connection()

    def _message(self, request):
        fields = {11: request["tag"], 1: request["account"],
                  55: request["symbol"],
                  54: 1 if request["side"] == "buy" else 2, 38: request["quantity"], 40: 2,
                  44: firm.decimal(request["price"]), 20001: venue_data(request),
                  20002: request["patience_us"]}
        if request["closes"]:
            fields[77] = "C"
        if request["replaces"]:
            return "G", {**fields, 41: request["replaces"]}
        return "D", fields

    def _on_message(self, message):
        log, kind = self._trader.log, message[35]
        name = message.get(11) or message.get(379, "")
        if kind == "3" or not name:
            log.write("misunderstood", text=str(message))
        elif kind == "8":
            if message.get(97) != "Y" or message[17] not in self._exec_ids:
                self._on_execution(int(name.lstrip("c")), message)
            self._exec_ids.add(message[17])
        elif name.startswith("c"):
            log.write("cancel_refused", tag=int(name[1:]), text=message.get(58))
        elif kind == "9":
            self._on_rejection(int(name), message.get(58, ""), "amend_rejected")
        else:
            log.write("declined", tag=int(name), text=message.get(58))
            self._unsettled.pop(int(name), None)

    def _on_execution(self, tag, message):
        trader, kind = self._trader, message[150]
        if kind in "AE":
            self._approved.add(tag)
            self._answered_here.add(tag)
            trader.on_answer(tag, "none")
        elif kind in "05":
            self._unsettled.pop(tag, None)
            trader.log.write("acknowledged", tag=tag)
            if kind == "5":
                trader.on_report(tag, "amended")
        elif kind == "F":
            trader.on_report(tag, "fill", quantity=int(message[32]))
        elif kind == "4":
            trader.on_report(tag, "cancelled")
        elif kind in "ID" or kind == "8" and message.get(103) == DUPLICATE_ORDER:
            trader.log.write("status", tag=tag, status=message[39])
        elif kind == "8":
            self._on_rejection(tag, message.get(58, ""), "rejected")

    def _on_rejection(self, tag, text, report):
        self._unsettled.pop(tag, None)
        if text.endswith("never left"):
            self._trader.log.write("never_left", tag=tag)
        verdict, _, reason = text.split(";")[0].partition(": ")
        if reason == "gateway_down" and tag in self._approved:
            self._trader.log.write("fate", tag=tag, fate="absent", text=text)
        elif text.startswith("approved, but"):
            # Its record is saved, perhaps as `held`, and nothing rests or has traded under it.
            self._trader.log.write("fate", tag=tag, fate="untraded", text=text)
        elif reason in {"block": firm.BLOCKS, "refuse-unavailable": firm.REFUSALS}.get(verdict, ()):
            self._trader.on_answer(tag, reason)
        elif tag in self._approved:
            self._trader.on_report(tag, report, text=text)
        else:
            self._trader.on_answer(tag, text)
