"""A cluster in a folder, driven as a user would: by commands, HTTP and FIX."""

import csv
import json
import re
import shutil
import socket
import subprocess
import tarfile
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path

REFUSED = 4  # The exit code that says to try again.


def wait_for(what, attempt, timeout_s=120, pause_s=0.05):
    """Returns the first true result of `attempt`."""
    deadline = time.monotonic() + timeout_s
    while not (result := attempt()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(pause_s)
    return result


class Cluster:
    def __init__(self, program, folder):
        self.program, self.folder = program, folder
        self._banner = ""

    def attempt(self, line):
        return subprocess.run([self.program, *line.split()], cwd=self.folder, text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=200)

    def run(self, line):
        done = self.attempt(line)
        if done.returncode != 0:
            raise RuntimeError(f"`{line}` exited with {done.returncode}: {done.stdout}")
        return done.stdout

    def allow_stalls(self):
        """As tests/support/stalls.h does, and for its reason."""
        path = self.folder / "cluster.toml"
        text = re.sub(r"(?m)^blind_max = .*\n", "", path.read_text())
        path.write_text(text.replace("[settings]\n", '[settings]\nblind_max = "250ms"\n'))

    def start(self, options=""):
        self._banner = self.run(f"up {options}")
        return self._banner

    def up(self, options=""):
        self.start(options)
        wait_for("the shards and a gateway", lambda: self.get("/health/ready"))

    def command(self, line):
        self.run(f"{line} --who desk --why drill --timeout 60")

    def order(self, line):
        """The lines that `headroom order` printed, by their first word."""
        def decided():
            done = self.attempt(f"order {line} --patience-ms 1000")
            return done.returncode != REFUSED and done.stdout
        return lines_of(wait_for(f"an answer to `{line}`", decided))

    def export(self, what):
        self.run(f"export {what} export.csv")
        with open(self.folder / "export.csv", newline="") as file:
            rows = list(csv.DictReader(file))
        (self.folder / "export.csv").unlink()
        return rows

    def get(self, path, token=None):
        """None while the console says that the cluster is unavailable."""
        token = token or (self.folder / "data/secrets/viewer.token").read_text().strip()
        address = re.search(r"http://[^/]+", self._banner)[0]
        request = urllib.request.Request(address + path, None, {"Authorization": f"Bearer {token}"})
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with direct.open(request, timeout=30) as reply:
                return json.load(reply)
        except urllib.error.HTTPError as error:
            if error.code != 503:
                raise
            return None

    def account(self, name):
        return wait_for(f"account {name}", lambda: self.get(f"/api/v1/accounts/{name}"))

    def fix_session(self, next_number, gateway=0):
        """Each gateway has the client at the same place in the clients file."""
        host, port = re.search(rf"gateway:{gateway} .* FIX (.+):(\d+)", self._banner).groups()
        clients = tomllib.loads((self.folder / "data/secrets/clients.toml").read_text())

        def connect():
            try:
                return socket.create_connection((host, int(port)), timeout=60)
            except ConnectionRefusedError:
                return None
        return FixSession(wait_for("FIX", connect), clients["client"][gateway], gateway,
                          next_number)


def holdings(account):
    return {each["symbol"]: each["quantity"] for each in account["positions"]}


def unpack(test, program, stored):
    folder = Path(tempfile.mkdtemp(prefix="headroom-upgrade-"))
    test.addCleanup(shutil.rmtree, folder)
    with tarfile.open(Path(__file__).with_name(stored)) as packed:
        packed.extractall(folder)
    # With its ports forgotten, it picks free ones.
    pins = folder / "data/founding.toml"
    pins.write_text(re.sub(r"base_port = \d+\n", "", pins.read_text()))
    cluster = Cluster(program, folder)
    cluster.allow_stalls()
    test.addCleanup(cluster.attempt, "down")
    return cluster


def silence_venue(test, cluster):
    """Points the adapter at a venue that never answers."""
    silent = test.enterContext(socket.create_server(("127.0.0.1", 0)))
    venue = cluster.folder / "venue.toml"
    venue.write_text(re.sub(r':\d+"', f':{silent.getsockname()[1]}"', venue.read_text()))


def assert_rows_kept(test, then, now):
    """A later release may add columns."""
    test.assertCountEqual([{key: row[key] for key in then[0]} for row in now], then)


class Venue(subprocess.Popen):
    """tests/fix_venue/venue, which writes its address into `path`."""

    def __init__(self, program, path):
        super().__init__([program, path], text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.stdout.readline()

    def say(self, line):
        print(line, file=self.stdin, flush=True)
        return self.stdout.readline().strip()


def lines_of(text):
    return dict(re.findall(r"(\S+) *(.*)", text))


class FixSession:
    """Goes on from `next_number`, and never resets or resends."""

    def __init__(self, link, client, gateway, next_number):
        self._names = f"49={client['name']}|56=HEADROOM{gateway}"
        self._link, self._unread = link, b""
        self.next_number = next_number
        self.heard = []
        self.send("A", f"98=0|108=300|554={client['secret']}")
        self.logon = self.expect({35: "A"})

    def send(self, kind, fields):
        now = time.strftime("%Y%m%d-%H:%M:%S", time.gmtime())
        body = f"35={kind}|34={self.next_number}|{self._names}|52={now}|{fields}|"
        body = body.replace("NOW", now)
        message = f"8=FIX.4.4|9={len(body)}|{body}".replace("|", "\x01").encode()
        self._link.sendall(message + b"10=%03d\x01" % (sum(message) % 256))
        self.next_number += 1

    def expect(self, wanted):
        """The next message that has these fields."""
        while True:
            while not (end := re.search(rb"\x0110=\d{3}\x01", self._unread)):
                if not (more := self._link.recv(1 << 16)):
                    raise ConnectionError(f"no message with {wanted} came, only {self.heard}")
                self._unread += more
            text, self._unread = self._unread[:end.start()].decode(), self._unread[end.end():]
            pairs = (field.split("=", 1) for field in text.split("\x01"))
            self.heard.append({int(tag): value for tag, value in pairs})
            if wanted.items() <= self.heard[-1].items():
                return self.heard[-1]

    def close(self):
        self._link.close()
