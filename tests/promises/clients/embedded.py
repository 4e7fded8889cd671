"""A client that is its own gateway, through the Python package."""

import time

import headroom

import firm
from clients.binary_wire import token_name
from clients.stopwatch import timed_check
from clients.trader import venue_data


def _name_of(token):
    return token_name(token.incarnation, token.serial, firm.micros(token.unit_charge))


class EmbeddedLink:
    way = "embedded"
    is_up = True

    def __init__(self, trader, home, plan, _name):
        self.gateway = home
        self._trader = trader
        self._library = headroom.Gateway(plan["cluster_file"], home)
        self._approvals = {}  # By tag: the token and its quantity.
        self._tag_of_token = {}
        self._waiting = set()
        self._impatient = 0  # Every other one is submitted, which shows whether it borrowed.
        self._serials = {}  # By tag, for approvals not yet acknowledged.

    @property
    def is_settled(self):
        return not self._waiting and not self._serials

    def send(self, request):
        order = headroom.Order(
            request["account"], request["symbol"],
            headroom.Side[request["side"].upper()], request["quantity"],
            firm.decimal(request["price"]), self._approvals.get(request["replaces"]),
            request["closes"], venue_data(request))
        self._waiting.add(request["tag"])
        self._impatient += not request["patience_us"]
        if request["patience_us"] or self._impatient % 2:
            if answer := self._library.submit(order, request["patience_us"] / 1e6):
                self._on_answer(order, answer)
        else:
            answer, reading = timed_check(self._library, order)
            self._on_answer(order, answer, **reading)

    def repeat(self, request):
        """The package numbers its own orders, so it can't repeat one."""

    def cancel(self, request):
        self._library.cancel(self._approvals[request["tag"]][0])

    def poll(self, wait_s):
        events = self._library.poll()
        for event in events:
            self._on_event(event)
        if not events:
            time.sleep(min(wait_s, 0.002))

    def _on_event(self, event):
        if isinstance(event, headroom.Answered):
            self._on_answer(event.order, event.answer, waited=True)
        elif isinstance(event, headroom.Acknowledged):
            for tag in [tag for tag, serial in self._serials.items() if serial <= event.serial]:
                del self._serials[tag]
                self._trader.log.write("acknowledged", tag=tag)
        elif isinstance(event, headroom.Report):
            self._trader.on_report(self._tag_of_token.get(event.token), event.kind.name.lower(),
                                   token=_name_of(event.token), quantity=event.quantity)
        else:
            self._trader.log.write("restarted")
            self._trader.on_new_connection()

    def _on_answer(self, order, answer, **details):
        tag = firm.tag_of(firm.micros(order.price))
        self._waiting.discard(tag)
        if answer.approved:
            self._approvals[tag] = (answer.token, order.quantity)
            self._tag_of_token[answer.token] = tag
            self._serials[tag] = answer.token.serial
            details.update(token=_name_of(answer.token), charge=firm.micros(answer.charge))
        self._trader.on_answer(tag, answer.reason, **details)
