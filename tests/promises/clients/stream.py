"""A TCP connection that reports every failure, silence included, as an OSError."""

import select
import socket
import time


class Stream:
    def __init__(self, address, silence_max_s):
        self._socket = socket.create_connection(tuple(address), timeout=silence_max_s)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._silence_max_s = silence_max_s
        self._heard = time.monotonic()
        self.unread = bytearray()

    def send(self, data):
        self._socket.sendall(data)

    def receive(self, wait_s):
        if select.select([self._socket], [], [], wait_s)[0]:
            data = self._socket.recv(1 << 16)
            if not data:
                raise ConnectionError("closed by the gateway")
            self.unread += data
            self._heard = time.monotonic()
        elif time.monotonic() - self._heard > self._silence_max_s:
            raise TimeoutError("the gateway is silent")

    def close(self):
        self._socket.close()
