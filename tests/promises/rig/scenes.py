"""What goes wrong, and when. Each scene ends with its faults undone and the cluster ready."""

import contextlib
import functools
import random
import time

from rig.layout import COUNTS, NODES, OUTSIDE_WORLD
from rig.processes import REPAIRS

LEADER = "ledger:leader"
LEDGERS = ("ledger:0", "ledger:1", "ledger:2")
# Longer than a lease and its margins, so that a silent gateway is given up for dead.
HOLD_S = 1.7


class Director:
    def __init__(self, layout, processes, console, log, seed):
        self._layout, self._processes, self._console, self._log = layout, processes, console, log
        self._random = random.Random(seed)
        self._leader = None
        # Journals allow for the loss of one disk in three, so only this keeper loses its own.
        self._keeper = f"keeper:{self._random.randrange(COUNTS['keeper'])}"

    def play(self, form, rounds):
        scenes = self._short() if form == "short" else self._long() * rounds
        scenes.append(self.lose_unsaved)
        self._random.shuffle(scenes)
        scenes.insert(len(scenes) // 2, self.shock)
        self._rest()
        for node in NODES:
            if node.startswith(("gateway", "keeper", "ledger")):
                self._processes.copy_disk(node)
        for scene in scenes:
            scene()
            self._rest()

    def shock(self, with_faults=True):
        """Prices fall 5% just after a gateway is cut off, and a leader dies just after that."""
        shock_at = self._processes.plan_shock(2.0)
        time.sleep(max(0, shock_at - 0.05 - time.monotonic()))
        with self._faults([("cut", self._any("gateway"))] if with_faults else []):
            time.sleep(max(0, shock_at - time.monotonic()))
            self._log.write("shock", at=shock_at)
            (self._layout.folder / "shocked").touch()
            time.sleep(0.05)
            self._hold([("kill", LEADER)] if with_faults else [])

    def lose_unsaved(self):
        """A gateway loses its machine while nothing can be saved: only the exchanges know."""
        with self._faults([("kill", f"keeper:{each}") for each in range(COUNTS["keeper"])]):
            time.sleep(0.4)
            self._hold([("wipe", "gateway:0")], 0.5)

    def _short(self):
        return [functools.partial(self._hold, faults) for faults in (
            [("kill", "gateway:0")],
            [("pause", "gateway:1")],
            [("cut", "gateway:2")],
            [("wipe", "gateway:1"), ("wipe", self._keeper)],
            [("rollback", "gateway:0"), ("kill", "gateway:2")],
            [("pause", LEADER)],
            [("rollback", self._keeper)],
            [("wipe", LEADER), ("kill", "risk:0"), ("pause", "prices:1"), ("kill", "etcd:0")],
            *self._outages())]

    def _long(self):
        singles = [[(action, self._target(action, role))] for action in REPAIRS
                   for role in ("gateway", "gateway", "leader", "ledger", "keeper", "risk",
                                "prices", "etcd") if (action, role) != ("cut", "etcd")]
        mixed = [[(action := self._random.choice(list(REPAIRS)), self._target(action, role))
                  for role in ("gateway", "leader", "keeper", "risk", "prices")] for _ in range(5)]
        held = singles + self._outages() + [[("kill", f"etcd:{each}") for each in range(3)]]
        return ([functools.partial(self._hold, faults) for faults in held]
                + [functools.partial(self._hold, faults, self._random.uniform(0.05, 3))
                   for faults in mixed + self._random.sample(singles, 8)])

    def _outages(self):
        return [[("pause", ledger) for ledger in LEDGERS],
                [("pause", "keeper:0"), ("pause", "keeper:2")],
                [("pause", "feed:0")],
                [("kill", node) for node in NODES if node not in OUTSIDE_WORLD]]

    def _target(self, action, role):
        if role == "keeper" and action in ("wipe", "rollback"):
            return self._keeper
        return LEADER if role == "leader" else self._any(role)

    def _any(self, role):
        return f"{role}:{self._random.randrange(COUNTS[role])}"

    def _hold(self, faults, hold_s=HOLD_S):
        with self._faults(faults):
            time.sleep(hold_s)

    @contextlib.contextmanager
    def _faults(self, faults):
        faults = [(action, self._leader if node == LEADER else node) for action, node in faults]
        began = time.monotonic()
        for action, node in faults:
            getattr(self._processes, action)(node)
        held = time.monotonic()
        yield
        undone = time.monotonic()
        for action, node in faults:
            getattr(self._processes, REPAIRS[action])(node)
            self._log.write("fault", action=action, node=node, began=began, held=held,
                            undone=undone)

    def _rest(self):
        time.sleep(0.5)
        self._console.wait_until_ready(COUNTS["gateway"])
        time.sleep(0.5)
        self._leader = self._console.wait_until_ready(COUNTS["gateway"])
        if ended := self._processes.ended_by_themselves():
            raise RuntimeError(f"ended by themselves, with these codes: {ended}")
