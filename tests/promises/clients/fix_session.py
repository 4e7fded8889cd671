"""A FIX 4.4 initiator's session layer: numbering, resending, and resetting if it must."""

import time

from clients.stream import Stream


def _now():
    return time.strftime("%Y%m%d-%H:%M:%S", time.gmtime())


class Session:
    def __init__(self, address, name, secret, target):
        self._address, self._name, self._secret, self._target = address, name, secret, target
        self._stream = None
        self._sent = []  # Message n is at n - 1: its type, fields and time.
        self._expected = 1
        self._ahead = {}
        self._must_reset = True
        self._sent_at = 0
        self.is_up = False
        self.logons = self.resets = 0

    def send(self, kind, fields):
        self._sent.append((kind, fields, _now()))
        self._write(len(self._sent), kind, fields)

    def receive(self, wait_s):
        """Application messages, once each and in order, as dictionaries by tag."""
        if not self._stream:
            self._log_on()
        if self.is_up and time.monotonic() - self._sent_at > 0.5:
            self.send("0", {})
        self._stream.receive(wait_s)
        while message := self._next_message():
            self._on_arrival(message)
            while message := self._ahead.pop(self._expected, None):
                self._expected = int(message[36]) if message[35] == "4" else self._expected + 1
                if message[35] in ("8", "9", "j", "3"):
                    yield message

    def close(self):
        if self._stream:
            self._stream.close()
        self._stream = None
        self._ahead.clear()
        self.is_up = False

    def _log_on(self):
        self._stream = Stream(self._address, silence_max_s=8.0)
        fields = {98: 0, 108: 2, 554: self._secret}
        if self._must_reset:
            self._sent, self._expected = [], 1
            fields[141] = "Y"
        self.send("A", fields)

    def _on_arrival(self, message):
        kind, number = message[35], int(message[34])
        if number < self._expected:
            if message.get(43) == "Y":
                return
            self._must_reset = True
            raise ConnectionError("the gateway's sequence numbers are behind")
        if kind == "5":
            self._must_reset = "too low" in message.get(58, "")
            raise ConnectionError(f"logged out: {message.get(58)}")
        if kind == "A":
            self.logons += 1
            self.resets += self._must_reset
            self.is_up, self._must_reset = True, False
        elif kind == "1":
            self.send("0", {112: message[112]})
        elif kind == "2":
            self._resend(int(message[7]))
        if number > self._expected and not any(each > self._expected for each in self._ahead):
            self.send("2", {7: self._expected, 16: 0})
        self._ahead[number] = message

    def _resend(self, first):
        for number, (kind, fields, sent) in enumerate(self._sent[first - 1:], first):
            if kind not in "DFGH":
                kind, fields = "4", {123: "Y", 36: number + 1}
            self._write(number, kind, {43: "Y", 122: sent, **fields})

    def _write(self, number, kind, fields):
        header = {35: kind, 49: self._name, 56: self._target, 34: number, 52: _now()}
        body = "".join(f"{tag}={value}\x01" for tag, value in {**header, **fields}.items())
        message = f"8=FIX.4.4\x019={len(body)}\x01{body}".encode()
        self._sent_at = time.monotonic()
        self._stream.send(message + b"10=%03d\x01" % (sum(message) % 256))

    def _next_message(self):
        unread = self._stream.unread
        end = unread.find(b"\x0110=")
        if end < 0 or len(unread) < end + 8:
            return None
        pairs = (field.split("=", 1) for field in unread[:end].decode().split("\x01"))
        del unread[:end + 8]
        return {int(tag): value for tag, value in pairs}
