"""Frames and logging in, for the binary protocol."""

import hmac
import struct

import firm
from clients.stream import Stream

GREETING, LOGIN, WELCOME, GOODBYE, HEARTBEAT, FIND, FOUND = range(1, 8)
SUBMIT, AMEND, CANCEL, INQUIRY = range(10, 14)
ANSWERED, ACKNOWLEDGED, REPORTED, CANCEL_REFUSED, FINDING = range(20, 25)
REPORT_KINDS = ("fill", "cancelled", "rejected", "amended", "amend_rejected", "not_open")
FATES = ("unknown", "absent", "denied", "approved")
REASONS = {0: "none", **dict(enumerate(firm.BLOCKS, 1)), **dict(enumerate(firm.REFUSALS, 64))}
TOKEN = struct.Struct("<QQq")


def text(words):
    return struct.pack("<I", len(words)) + words.encode()


def token_name(incarnation, serial, unit_charge):
    return f"{incarnation:016x}-{serial}-{unit_charge}"


class Session:
    """One login. `resume` is the incarnation, connection and count of reports of an earlier one."""

    def __init__(self, address, name, secret, resume):
        self._stream = Stream(address, silence_max_s=1.0)
        self._early = []
        try:
            nonce = self._expect(GREETING)[8:40]
            proof = hmac.digest(secret.encode(), nonce + name.encode(), "sha256")
            self.send(LOGIN, struct.pack("<I32sQIQ", 1, proof, *resume) + text(name))
            incarnation, number, self.reports = struct.unpack("<QI4xQ", self._expect(WELCOME))
            self.connection = (incarnation, number)
            self.accounts = {each: self._find(0, each) for each in firm.ACCOUNTS}
            self.instruments = {each: self._find(1, each) for each in firm.SYMBOLS}
        except OSError:
            self.close()
            raise

    def send(self, kind, body):
        self._stream.send(struct.pack("<HH", len(body), kind) + body)

    def receive(self, wait_s):
        frames, self._early = self._early, []
        return frames or self._read(wait_s)

    def close(self):
        self._stream.close()

    def _read(self, wait_s):
        self._stream.receive(wait_s)
        unread, frames = self._stream.unread, []
        while len(unread) >= 4:
            size, kind = struct.unpack_from("<HH", unread)
            if len(unread) < 4 + size:
                break
            frames.append((kind, bytes(unread[4:4 + size])))
            del unread[:4 + size]
        return frames

    def _expect(self, wanted):
        while True:
            for index, (kind, _) in enumerate(self._early):
                if kind == wanted:
                    return self._early.pop(index)[1]
            self._early += self._read(0.1)

    def _find(self, kind, name):
        self.send(FIND, struct.pack("<II", 0, kind) + text(name))
        return struct.unpack("<II", self._expect(FOUND))[1]
