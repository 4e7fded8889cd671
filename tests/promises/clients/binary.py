"""A client of the binary protocol that fails over, resumes, and settles its orders in doubt."""

import collections
import struct
import time

from clients import binary_wire as wire
from clients.trader import venue_data

# It then hangs up, whatever is under way, and goes back to its own gateway.
STAY_S = 3.7
# By then the gateway that caused a doubt is back, and may have more to tell.
ASK_AGAIN_S = 3.0


class BinaryLink:
    way = "binary"

    def __init__(self, trader, home, plan, name):
        self.gateway = self._home = home
        self._trader = trader
        self._addresses = plan["binary"]
        self._login = (name, plan["secret"])
        self._session = None
        self._resume = {}
        self._connection = None
        self._leave_at = self._chores_at = 0
        self._frames = {}  # By tag: the connection, and the frame as first sent.
        self._tags = [None]  # By sequence.
        self._tokens = {}
        self._tag_of_token = {}
        self._unsettled = {}  # By tag: its Inquiry, until it is denied or acknowledged.
        self._serials = {}  # By tag, for approvals not yet acknowledged.
        self._doubts = {}
        self._settled = set()
        self._to_ask_again = collections.deque()  # When, the tag and its Inquiry.

    @property
    def is_up(self):
        return self._session is not None

    @property
    def is_settled(self):
        return not (self._unsettled or self._doubts or self._to_ask_again)

    def send(self, request):
        session, tag = self._session, request["tag"]
        account = session.accounts[request["account"]]
        instrument = session.instruments[request["symbol"]]
        sequence = len(self._tags)
        self._tags.append(tag)
        body = struct.pack("<QIIqqQIBB2x", sequence, account, instrument, request["quantity"],
                           request["price"], venue_data(request), request["patience_us"],
                           request["side"] == "sell", request["closes"])
        frame = (wire.SUBMIT, body)
        if request["replaces"]:
            frame = (wire.AMEND, body + self._tokens[request["replaces"]])
        incarnation, number = session.connection
        self._frames[tag] = (session.connection, frame)
        self._unsettled[tag] = struct.pack("<QQII", incarnation, sequence, number, account)
        session.send(*frame)

    def repeat(self, request):
        connection, frame = self._frames[request["tag"]]
        if connection == self._session.connection and request["tag"] not in self._doubts:
            self._trader.log.write("repeat", tag=request["tag"])
            self._session.send(*frame)

    def cancel(self, request):
        account = struct.pack("<I4x", self._session.accounts[request["account"]])
        self._session.send(wire.CANCEL, self._tokens[request["tag"]] + account)

    def poll(self, wait_s):
        if not self._session:
            self._connect()
        now = time.monotonic()
        if now > self._leave_at:
            self._trader.log.write("disconnected", cause="the client hung up")
            self._hang_up()
            # Only its own gateway can settle a doubt about an incarnation that is alive.
            is_stuck = self._doubts and self.gateway == self._home
            self.gateway = self._next_gateway() if is_stuck else self._home
            return
        if now > self._chores_at:
            self._chores_at = now + 0.05
            self._session.send(wire.HEARTBEAT, bytes(4))
            while self._to_ask_again and self._to_ask_again[0][0] < now:
                _, tag, inquiry = self._to_ask_again.popleft()
                self._doubts[tag] = inquiry
            for inquiry in list(self._doubts.values())[:200]:
                self._session.send(wire.INQUIRY, inquiry)
        for kind, body in self._session.receive(wait_s):
            self._on_frame(kind, body)

    def on_failure(self):
        self._hang_up()
        self.gateway = self._next_gateway()

    def _next_gateway(self):
        return (self.gateway + 1) % len(self._addresses)

    def _connect(self):
        resume = self._resume.get(self.gateway, (0, 0, 0))
        self._session = wire.Session(self._addresses[self.gateway], *self._login, resume)
        self._leave_at = time.monotonic() + STAY_S
        if self._session.connection != self._connection:
            self._connection = self._session.connection
            self._trader.on_new_connection()

    def _hang_up(self):
        if self._session:
            self._resume[self.gateway] = (*self._session.connection, self._session.reports)
            self._session.close()
        self._session = None
        self._doubts.update(self._unsettled)
        self._unsettled.clear()
        self._serials.clear()

    def _on_frame(self, kind, body):
        if kind == wire.ANSWERED:
            self._on_answered(body)
        elif kind == wire.ACKNOWLEDGED:
            saved, = struct.unpack("<Q", body)
            for tag in [tag for tag, serial in self._serials.items() if serial <= saved]:
                del self._serials[tag], self._unsettled[tag]
                self._trader.log.write("acknowledged", tag=tag)
        elif kind == wire.REPORTED:
            *token, _, quantity, report = struct.unpack("<QQqqiB3x", body)
            self._session.reports += 1
            self._trader.on_report(self._tag_of_token.get(body[:24]), wire.REPORT_KINDS[report],
                                   token=wire.token_name(*token), quantity=quantity)
        elif kind == wire.FINDING:
            self._on_finding(body)
        elif kind == wire.GOODBYE:
            if b"malformed" in body:
                self._trader.log.write("misunderstood", text=body[4:].decode())
            raise ConnectionError(body[4:].decode())

    def _on_answered(self, body):
        sequence, *token, charge, _, _, reason, repeated = struct.unpack("<QQQqqqIBB2x", body)
        tag = self._tags[sequence]
        details = {"repeated": bool(repeated)}
        if reason == 0:
            self._tokens[tag] = wire.TOKEN.pack(*token)
            self._tag_of_token[self._tokens[tag]] = tag
            details.update(token=wire.token_name(*token), charge=charge)
            if tag in self._unsettled:
                self._serials[tag] = token[1]
        else:
            self._unsettled.pop(tag, None)
            self._serials.pop(tag, None)
        self._trader.on_answer(tag, wire.REASONS.get(reason, str(reason)), **details)

    def _on_finding(self, body):
        tag = self._tags[struct.unpack_from("<Q", body, 8)[0]]
        fate, _, is_unsent = body[-8:-5]
        fate = "unsent" if is_unsent else wire.FATES[fate]
        if fate != "unknown" and (inquiry := self._doubts.pop(tag, None)):
            self._trader.log.write("fate", tag=tag, fate=fate)
            if tag not in self._settled:
                self._settled.add(tag)
                self._to_ask_again.append((time.monotonic() + ASK_AGAIN_S, tag, inquiry))
