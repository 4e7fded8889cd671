"""Writes a cluster's files, and knows where its nodes are."""

import contextlib
import csv
import random
import secrets
import socket
import subprocess
import tomllib
from pathlib import Path

import firm

COUNTS = {"etcd": 3, "keeper": 3, "exchange": 2, "feed": 1, "prices": 2, "ledger": 3, "risk": 2,
          "gateway": 3, "console": 1}
NODES = [f"{role}:{index}" for role, count in COUNTS.items() for index in range(count)]
EMBEDDED = "gateway:2"
OUTSIDE_WORLD = ("exchange:0", "exchange:1", "feed:0")
CLIENTS = (("binary", 0), ("binary", 1), ("fix", 0), ("fix", 1), ("embedded", 2))
PORT_SPAN = 300


def write_csv(path, header, rows):
    with open(path, "w", newline="") as file:
        csv.writer(file).writerows([header.split(), *rows])


def write_reference(folder):
    folder.mkdir(parents=True)
    price, scan_range = firm.decimal(firm.OPENING_PRICE), firm.SCAN_RANGE_PERCENT / 100
    stocks = [(symbol, symbol, symbol, "stock", 1, price, scan_range, "", "", "")
              for symbol in firm.STOCKS + firm.RESTLESS]
    put = (firm.PUT, "AAA", "AAA", "put", 1, "", scan_range, firm.decimal(firm.PUT_STRIKE),
           firm.PUT_EXPIRY_DAYS, firm.OPENING.volatility)
    write_csv(folder / "instruments.csv", "symbol underlying sector kind multiplier price "
              "scan_range strike expiry_days volatility", [*stocks, put])
    accounts = firm.ACCOUNTS.values()
    write_csv(folder / "accounts.csv", "account desk kind equity cancel_on_deficit",
              [(each.name, each.kind, "client", firm.decimal(each.equity),
                "yes" if each.kind == "deficit" else "no") for each in accounts])
    write_csv(folder / "positions.csv", "account symbol quantity",
              [(each.name, each.holding, each.position) for each in accounts if each.position])


def _own_loopback_address():
    """A port is free while its node is down, so runs that shared an address could take it."""
    return "127." + ".".join(str(2 + secrets.randbelow(250)) for _ in range(3))


def _free_base_port(host):
    for base in random.SystemRandom().sample(range(20_000, 32_000), 100):
        with contextlib.suppress(OSError):
            for port in range(base, base + PORT_SPAN):
                socket.create_server((host, port)).close()
            return base
    raise RuntimeError(f"found no free range of ports on {host}")


def prepare(options):
    """Writes all that a machine needs. For several machines, copy the folder to each."""
    folder, home = options.folder, options.host or _own_loopback_address()
    write_reference(folder / "reference")
    placed = "".join(f'"{node}".host = "{host}"\n'
                     for node, host in (place.split("=") for place in options.place))
    lender = f'lender = "{options.lender_cpus}"\n' if options.lender_cpus else ""
    (folder / "cluster.toml").write_text(
        f'[cluster]\nhost = "{home}"\n'
        f"base_port = {options.base_port or _free_base_port(home)}\n"
        f'ring_folder = "{options.ring_folder or "rings"}"\n'
        f'[topology]\ngateways = {COUNTS["gateway"]}\nfeeds = 0\n'
        f'[settings]\nanswer_when = "{options.answer_when}"\n'
        f'loan_wait = "{options.loan_wait}"\n'
        f"[testing]\nfault_hooks = true\nshared_memory = {str(not options.sockets).lower()}\n"
        f"[cpus]\n{lender}[nodes]\n{placed}")
    subprocess.run([options.build / "headroom", "init", folder / "cluster.toml"], check=True,
                   stdout=subprocess.DEVNULL)
    secret = secrets.token_hex(16)
    clients = folder / "data/secrets/clients.toml"
    clients.touch(mode=0o600)
    clients.write_text("version = 1\n" + "".join(
        f'[[client]]\nname = "client-{number}"\nsecret = "{secret}"\naccounts = ["*"]\n'
        for number in range(len(CLIENTS))))


class Layout:
    """A prepared folder. Port offsets are those of docs/configuration.md."""

    def __init__(self, folder, build):
        self.folder, self.build = Path(folder), Path(build)
        self.program = self.build / "headroom"
        self.cluster_file = self.folder / "cluster.toml"
        self.data = self.folder / "data"
        self.record = self.folder / "record"
        self.history = self.folder / "history"
        self._file = tomllib.loads(self.cluster_file.read_text())
        self.rings = self.folder / self._file["cluster"]["ring_folder"]
        self.answer_when = self._file["settings"]["answer_when"]

    def is_local(self, node):
        return node not in self._file["nodes"]

    def console_address(self):
        return self._address("console:0", 2)

    def client_plan(self):
        clients = tomllib.loads((self.data / "secrets/clients.toml").read_text())
        gateways = range(COUNTS["gateway"] - 1)
        return {
            "cluster_file": str(self.cluster_file),
            "secret": clients["client"][0]["secret"],
            "binary": [self._address(f"gateway:{each}", 289 + 3 * each) for each in gateways],
            "fix": [self._address(f"gateway:{each}", 290 + 3 * each) for each in gateways],
        }

    def command(self, *words):
        return subprocess.run([self.program, *map(str, words), "--cluster", self.cluster_file],
                              capture_output=True, text=True)

    def overtrade(self, chance):
        """Sets the exchanges' chance of a late fill, and returns their own net fills."""
        lines = subprocess.run([self.build / "overtrade", self.cluster_file, str(chance)],
                               stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines()
        return [(firm.NAMES_BY_ID[int(account)], firm.SYMBOLS[int(instrument)], int(lots))
                for account, instrument, lots in map(str.split, lines)]

    def _address(self, node, offset):
        cluster = self._file["cluster"]
        return self._file["nodes"].get(node, cluster)["host"], cluster["base_port"] + offset
