"""The nodes and clients that run on this machine, and the faults that can be done to each."""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from rig import hooks
from rig.layout import CLIENTS, EMBEDDED, OUTSIDE_WORLD, write_csv, write_reference

SUITE = Path(__file__).resolve().parents[1]
DAMAGE_SPACING_BYTES = 300_000


class Processes:
    def __init__(self, layout):
        self._layout = layout
        self._running = {}
        self._workload = layout.folder / "workload"
        write_reference(self._workload)
        write_csv(self._workload / "orders.csv",
                  "time_us gateway account symbol side quantity price life_us fill_quantity", [])
        (layout.folder / "logs").mkdir(exist_ok=True)

    def start(self, node):
        layout = self._layout
        if node == EMBEDDED:
            self.start_client(len(CLIENTS) - 1)
        elif node == "feed:0":
            self._spawn(node, sys.executable, "-B", "-m", "clients.feed", layout.folder)
        elif node in OUTSIDE_WORLD:
            # Only as a player does an exchange keep a history.
            self._spawn(node, layout.program, "play", node, self._workload, "--linger", 7200,
                        "--cluster", layout.cluster_file, "--history", layout.history,
                        "--start-at", time.time())
        else:
            self._spawn(node, layout.program, "node", node, layout.cluster_file)

    def start_client(self, number):
        way, gateway = CLIENTS[number]
        self._spawn(EMBEDDED if way == "embedded" else f"client:{number}", sys.executable, "-B",
                    "-m", "clients", self._layout.folder, number, way, gateway)

    def wait_for_clients(self):
        """Returns the exit code of each."""
        names = [name for name in self._running if name.startswith("client") or name == EMBEDDED]
        return {name: self._running.pop(name).wait(timeout=90) for name in names}

    def ended_by_themselves(self):
        return {name: code for name, process in self._running.items()
                if (code := process.poll()) is not None}

    def apply(self, action, node):
        if action in hooks.HOOKS:
            hooks.write(self._hooks_of(node), *hooks.HOOKS[action])
        else:
            getattr(self, action)(node)

    def repair(self, action, node):
        if action in hooks.HOOKS:
            hooks.write(self._hooks_of(node), *hooks.HEALED)
        elif action == "pause":
            self._signal(node, signal.SIGCONT)
        else:
            self.start(node)

    def log_of(self, node):
        return self._layout.folder / "logs" / f"{_folder_name(node)}.log"

    def kill(self, node):
        self._signal(node, signal.SIGKILL)
        self._running.pop(node).wait()

    def pause(self, node):
        self._signal(node, signal.SIGSTOP)
        os.waitid(os.P_PID, self._running[node].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def damage(self, node):
        """Kills a keeper, and flips bits all through its segments (docs/internals/journals.md)."""
        self.kill(node)
        segments = list((self._layout.data / _folder_name(node)).rglob("*.log"))
        if not segments:
            raise RuntimeError(f"{node} has no segment to damage")
        for segment in segments:
            content = bytearray(segment.read_bytes())
            for offset in range(DAMAGE_SPACING_BYTES, len(content), DAMAGE_SPACING_BYTES):
                content[offset] ^= 1
            segment.write_bytes(content)

    def wipe(self, node):
        self.kill(node)
        for parent in (self._layout.data, self._layout.rings):
            shutil.rmtree(parent / _folder_name(node), ignore_errors=True)

    def copy_disk(self, node):
        disk = self._layout.data / _folder_name(node)
        if disk.exists():
            # A running node renames these while they are being listed.
            unfinished = shutil.ignore_patterns("*.unfinished")
            shutil.copytree(disk, self._copy_of(node), ignore=unfinished)

    def rollback(self, node):
        self.wipe(node)
        if self._copy_of(node).exists():
            shutil.copytree(self._copy_of(node), self._layout.data / _folder_name(node))

    def kill_all(self):
        for node in list(self._running):
            self.kill(node)
        shutil.rmtree(self._layout.rings, ignore_errors=True)

    def _hooks_of(self, node):
        return self._layout.data / "run" / f"{_folder_name(node)}.faults"

    def _copy_of(self, node):
        return self._layout.folder / "copies" / _folder_name(node)

    def _signal(self, node, number):
        # An etcd node is two processes, so each node has a process group.
        if self._running[node].returncode is None:
            os.killpg(self._running[node].pid, number)

    def _spawn(self, name, *words):
        environment = {**os.environ, "PYTHONPATH": str(SUITE.parents[1] / "python"),
                       "HEADROOM_FAULT_HOOKS": "1",
                       "HEADROOM_LIBRARY": str(self._layout.build / "libheadroom.so")}
        with open(self.log_of(name), "ab") as log:
            self._running[name] = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *map(str, words)], cwd=SUITE, env=environment,
                stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)


def _folder_name(node):
    return node.replace(":", "-")
