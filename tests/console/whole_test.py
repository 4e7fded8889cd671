"""A browser, through TLS, on a cluster with a FIX adapter and a feed of the firm's own.

It runs in a network namespace, where the machine has an address that is not loopback's.
"""

import base64
import contextlib
import hashlib
import os
import re
import ssl
import subprocess
import sys
import tempfile
from pathlib import Path

from browser import Page, open_account, open_browser

SOURCE = Path(__file__).resolve().parents[2]
sys.path.append(str(SOURCE / "tests/upgrade"))
from rig import Cluster, wait_for  # noqa: E402

HOST, HTTP_PORT = "192.0.2.1", 6003
SKIPPED = 77
CLUSTER_FILE = f"""version = 1
[cluster]
base_port = 7000
host = "{HOST}"
ring_folder = "rings"
[topology]
gateways = 1
exchanges = 1
feeds = 0
[settings]
[nodes]
"exchange:0".venue_file = "venue.toml"
"console:0".http_port = {HTTP_PORT}
"""


def pin_of_console(authority):
    """Chromium takes no file of authorities, so it is given the key that this one vouches for."""
    chain = ssl.get_server_certificate((HOST, HTTP_PORT), ca_certs=authority)
    key = subprocess.run("openssl x509 -pubkey -noout | openssl pkey -pubin -outform der",
                         shell=True, input=chain.encode(), capture_output=True, check=True).stdout
    return base64.b64encode(hashlib.sha256(key).digest()).decode()


def watch_and_kill(page, venue):
    page.open("--login ann")
    assert page.browser.current_url.startswith(f"https://{HOST}")
    page.matches("#prices tbody tr", r"ACME.*101\.00")

    def rests():
        """A busy machine may refuse it, or have the adapter reject it."""
        if not re.search(r"(?m)^open .*EMBR", page.run("account A001")):
            page.run("order buy A001 EMBR 70 --price 57 --patience-ms 1000")
        return venue("open") == "1"
    page.wait(rests, "the venue never had the order")
    venue("fill 30")
    open_account(page, "A001")
    page.shows("#positions", "EMBR30")
    page.shows("#orders", "buy 40 EMBR at 57.00")
    page.close("account")
    page.click("#kill")
    page.click("[name=cancel]")
    page.enter("#command-form", why="a drill\n")
    page.shows("#command-result", "in force everywhere")
    page.wait(lambda: venue("open") == "0", "the venue kept the order")


def main(build):
    for step in ("link set lo up", f"addr add {HOST}/32 dev lo"):
        subprocess.run(["ip", *step.split()], check=True)
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = Cluster(build / "headroom", folder)
        cluster.run("init")
        (folder / "cluster.toml").write_text(CLUSTER_FILE)
        cluster.allow_stalls()
        market = stack.enter_context(subprocess.Popen(
            [build / "quickfix_venue", folder / "venue.toml"], stdin=subprocess.PIPE,
            stdout=subprocess.PIPE, text=True))
        assert market.stdout.readline() == "ready\n"

        def venue(command):
            print(command, file=market.stdin, flush=True)
            return market.stdout.readline().strip()

        stack.callback(cluster.run, "down")
        cluster.run("up")
        prices = (SOURCE / "examples/csv_feed/sample.csv").read_text().splitlines()
        opening = [line for line in prices if line.startswith(("seconds", "0,"))]
        (folder / "prices.csv").write_text("\n".join(opening).replace("ACME,100", "ACME,101"))
        feed = stack.enter_context(subprocess.Popen(
            [sys.executable, "-B", SOURCE / "examples/csv_feed/main.py", folder / "cluster.toml",
             folder / "prices.csv"],
            env={**os.environ, "PYTHONPATH": str(SOURCE / "python"),
                 "HEADROOM_LIBRARY": str(build / "libheadroom.so")}))
        stack.callback(feed.terminate)
        wait_for("the cluster", lambda: cluster.attempt("status").returncode == 0)
        pin = pin_of_console(str(folder / "data/secrets/authority.crt"))
        browser = stack.enter_context(open_browser(
            f"ignore-certificate-errors-spki-list={pin}", "no-proxy-server"))
        watch_and_kill(Page(browser, build / "headroom", folder / "cluster.toml"), venue)


if __name__ == "__main__":
    if sys.argv[2:] != ["inside"]:
        enter = ["unshare", "--user", "--map-root-user", "--net"]
        if subprocess.run([*enter, "ip", "link", "set", "lo", "up"]).returncode != 0:
            print("This user may not make network namespaces.")
            sys.exit(SKIPPED)
        os.execvp(enter[0], [*enter, sys.executable, "-B", *sys.argv, "inside"])
    main(Path(sys.argv[1]).resolve())
