#!/usr/bin/env python3
"""Measures three etcd members on loopback as a journal of 1 KB entries.

    run.py NEW_FOLDER

The throughput comes from etcd's own gRPC load generator, offering 60,000 writes a second.
"""
import base64
import contextlib
import http.client
import json
import pathlib
import shutil
import socket
import statistics
import subprocess
import sys
import time

ENTRY = base64.b64encode(b"x" * 1000).decode()


def free_ports(count):
    with contextlib.ExitStack() as held:
        sockets = [held.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [each.getsockname()[1] for each in sockets]


def url(port):
    return f"http://127.0.0.1:{port}"


def call(connection, path, body):
    connection.request("POST", path, json.dumps(body))
    return json.load(connection.getresponse())


def put(connection, number):
    key = base64.b64encode(b"entry/%d" % number).decode()
    return "header" in call(connection, "/v3/kv/put", {"key": key, "value": ENTRY})


def status(port):
    return call(http.client.HTTPConnection("127.0.0.1", port), "/v3/maintenance/status", {})


def wait_for_write(port):
    start = time.monotonic()
    while time.monotonic() < start + 20:
        with contextlib.suppress(OSError):
            if put(http.client.HTTPConnection("127.0.0.1", port, timeout=0.05), 0):
                return time.monotonic() - start
        time.sleep(0.005)
    sys.exit("etcd took no write for 20 s")


def leader_among(ports):
    states = [status(port) for port in ports]
    return [state["leader"] == state["header"]["member_id"] for state in states].index(True)


def one_writer(port):
    connection = http.client.HTTPConnection("127.0.0.1", port)
    times = []
    for number in range(2000):
        start = time.perf_counter()
        assert put(connection, number)
        times.append((time.perf_counter() - start) * 1e3)
    cuts = statistics.quantiles(times, n=100)
    print(f"one writer: median {cuts[49]:.2f} ms, p99 {cuts[98]:.2f} ms")


def full_load(port, start):
    check = ["etcdctl", "--endpoints", url(port), "check", "perf", "--load=xl"]
    loads = [start([*check, f"--prefix=/{n}/"]) for n in range(4)]
    time.sleep(8)
    before, began = int(status(port)["header"]["revision"]), time.monotonic()
    time.sleep(8)
    rate = (int(status(port)["header"]["revision"]) - before) / (time.monotonic() - began)
    assert all(load.poll() is None for load in loads), "a load generator stopped"
    print(f"full load: {rate:.0f} entries/s")
    for load in loads:
        load.kill()


def main(folder):
    folder.mkdir()
    ports = free_ports(6)
    clients, peers = ports[:3], ports[3:]
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, folder)

        def start(command):
            process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.STDOUT)
            cleanup.enter_context(process)
            cleanup.callback(process.kill)
            return process

        cluster = ",".join(f"m{n}={url(port)}" for n, port in enumerate(peers))
        members = [
            start(["etcd", f"--name=m{n}", f"--data-dir={folder}/m{n}",
                   f"--initial-cluster={cluster}",
                   f"--listen-peer-urls={url(peers[n])}",
                   f"--initial-advertise-peer-urls={url(peers[n])}",
                   f"--listen-client-urls={url(clients[n])}",
                   f"--advertise-client-urls={url(clients[n])}"])
            for n in range(3)
        ]
        for port in clients:
            wait_for_write(port)
        one_writer(clients[leader_among(clients)])
        full_load(clients[leader_among(clients)], start)
        time.sleep(2)
        leader = leader_among(clients)
        members[leader].kill()
        print(f"leader killed: next write after {wait_for_write(clients[leader - 1]) * 1e3:.0f} ms")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(pathlib.Path(sys.argv[1]))
