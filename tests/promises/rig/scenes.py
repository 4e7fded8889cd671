"""What goes wrong, and when. Each scene ends with its faults undone and the cluster ready."""

import contextlib
import functools
import itertools
import random
import time

import cues
import firm
from rig.console import Console
from rig.layout import COUNTS, EMBEDDED, NODES, OUTSIDE_WORLD

LEADER = "ledger:leader"
LEDGERS = ("ledger:0", "ledger:1", "ledger:2")
KEEPERS = ("keeper:0", "keeper:1", "keeper:2")
RELAYS = ("prices:0", "prices:1")
SITE = [node for node in NODES if node not in OUTSIDE_WORLD]
ACTIONS = ("kill", "wipe", "rollback", "pause", "cut")
# Longer than a lease and its margins, so that a silent gateway is given up for dead.
HOLD_S = 1.7
BRIEF_S = 0.3
# Most of what is left of a lease, which is 0.85 s at least.
NEAR_MISS_S = 0.7
NEAR_MISSES_S = (0.6, 0.8)
# Well past the 2 s for a fill and for a dead gateway's budget, so that the repair can't meet them.
LONG_HOLD_S = 3.5
# Twice the deadline for a budget, since a run proves too little with no reading after that.
RECLAIM_HOLD_S = 4.0
STEP_S = 0.05
AIM_LEAD_S = 0.25
FAULT_LEAD_S = 0.02
FALL_STEP_S = 0.08
# The gap hurts the first through its holdings, and the second through its open orders.
AT_RISK = {firm.FALLEN: ("geared", "cash"), firm.RISEN: ("short", "cash"),
           firm.NERVOUS: ("writer", "hedged")}
RACING = ("flipping", "hedged", "closing", "sunk")
LATE_FILL_CHANCE = 0.03
REBUILT = b"Every copy is whole again"


def _each(action, nodes):
    return [(action, node) for node in nodes]


def _outlast_reclaim():
    """Sleeps in steps, so that a stall of the host extends the wait as it does the deadline."""
    for _ in range(round(RECLAIM_HOLD_S / STEP_S)):
        time.sleep(STEP_S)


class Director:
    def __init__(self, layout, processes, operator, log, seed):
        self._layout, self._processes, self._operator, self._log = layout, processes, operator, log
        self._console = Console(layout)
        self._random = random.Random(seed)
        self._leader = None
        self._market, self._aimed_at = firm.OPENING, ()
        # Journals allow for the loss of one disk in three, so only this keeper loses its own.
        self._keeper = f"keeper:{self._random.randrange(COUNTS['keeper'])}"

    def play(self, form, rounds):
        scenes = self._prices(rounds) if form == "prices" else self._scenes(form, rounds)
        self._rest()
        for node in NODES:
            if node.startswith(("gateway", "keeper", "ledger")):
                self._processes.copy_disk(node)
        for scene in scenes:
            scene()
            self._rest()

    def shock(self, with_faults=True):
        """Prices fall 5% for good just after a gateway is cut off, and then a leader dies."""
        with self._aim(AT_RISK[firm.FALLEN]):
            with self._faults([("cut", self._any("gateway"))] if with_faults else []):
                time.sleep(FAULT_LEAD_S)
                self._move(firm.FALLEN)
                time.sleep(0.05)
                self._hold([("kill", LEADER)] if with_faults else [])

    def gap_and_back(self, market, faults, hold_s):
        """The faults begin just before the gap. It closes once they have been mended."""
        with self._aim(AT_RISK[market]):
            with self._faults(faults):
                time.sleep(self._random.uniform(0, FAULT_LEAD_S))
                self._move(market)
                time.sleep(hold_s)
            time.sleep(BRIEF_S)
        self._move(firm.OPENING)

    def fail_in_a_fall(self, faults, hold_s):
        """The faults begin between two steps, while the shards are recalling and stopping."""
        first, *others = firm.FALL
        with self._aim(AT_RISK[firm.FALLEN]):
            self._move(first)
            time.sleep(self._random.uniform(0, FAULT_LEAD_S))
            with self._faults(faults):
                for market in others:
                    self._move(market)
                    time.sleep(FALL_STEP_S)
                time.sleep(hold_s)
        self._move(firm.OPENING)

    def lose_a_gap(self, market, nodes):
        """They lose the gap's message and hear later ticks, but can't ask for what they lack."""
        with self._aim(AT_RISK[market]):
            with self._faults(_each("cut_in_from_relays", nodes), is_repaired=False):
                time.sleep(FAULT_LEAD_S)
                self._move(market)
                time.sleep(FAULT_LEAD_S)
            self._hold(_each("cut_out_to_relays", nodes), BRIEF_S)
        self._move(firm.OPENING)

    def race(self, faults, hold_s):
        """All gateways hedge, flip and close in the same few accounts, and borrow to do it."""
        with self._aim(RACING):
            self._hold(faults, hold_s)
            time.sleep(BRIEF_S)

    def fill_late(self, faults):
        """Exchanges fill orders that have ended, before and during the faults."""
        began = time.monotonic()
        self._layout.overtrade(LATE_FILL_CHANCE)
        time.sleep(HOLD_S)
        self._hold(faults)
        self._layout.overtrade(0)
        self._log.write("overtrading", began=began)

    def kill_while_unreachable(self, action):
        """Orders wait for an exchange, and it returns while the firm is halted."""
        with contextlib.ExitStack() as halt:
            with self._faults([(action, self._any("exchange"))]):
                time.sleep(2 * firm.ORDER_EXPIRY_S)
                halt.enter_context(self._operator.rule("firm"))
            time.sleep(firm.ORDER_EXPIRY_S)

    def lose_unsaved(self):
        """A gateway loses its machine while nothing can be saved: only the exchanges know."""
        with self._faults(_each("kill", KEEPERS)):
            time.sleep(0.4)
            self._hold([("wipe", "gateway:0")], 0.5)

    def nearly_lose_leases(self, form):
        outages = [(action, NEAR_MISS_S) for action in ("pause", "cut")]
        if form == "long":
            outages = [*itertools.product(("pause", "cut"), NEAR_MISSES_S),
                       ("cut_in", NEAR_MISS_S), ("cut_out", NEAR_MISS_S)]
        for action, hold_s in outages:
            self._hold([(action, self._any("gateway"))], hold_s)
            self._rest()

    def outlast_deadlines(self, form):
        faults = [("cut_out_to_exchanges", LEADER), ("wipe", self._any("gateway"))]
        if form == "long":
            faults += [(action, LEADER) for action in ("cut_in_from_exchanges", "kill", "cut_out")]
        for fault in faults:
            self._hold([fault], LONG_HOLD_S)
            self._rest()

    def lose_most_gateways(self, form):
        """One gateway is left. A death closes its connections, and a pause or a cut doesn't."""
        losses = [self._on_gateways("wipe", "pause")]
        if form == "long":
            losses += [self._on_gateways("kill", "kill"), self._on_gateways("cut", "cut_out"),
                       self._on_gateways("kill", "cut_from_ledgers"),
                       [*self._on_gateways("wipe", "cut"), ("kill", self._any("keeper"))]]
        for faults in losses:
            with self._faults(faults):
                _outlast_reclaim()
            self._rest()

    def lose_every_gateway(self):
        """One returns long before the others."""
        first, *others = self._on_gateways("kill", "wipe", "pause")
        with self._faults(others):
            self._hold([first], LONG_HOLD_S)
            self._console.wait_until_ready(1)
            _outlast_reclaim()

    def seem_to_lose_gateways(self):
        """The shards hear few gateways or none, though all are alive."""
        for faults in (self._on_gateways("cut_from_ledgers", "cut_from_ledgers"),
                       _each("pause", LEDGERS + KEEPERS)):
            self._hold(faults, LONG_HOLD_S)
            self._rest()

    def strand_borrowers(self):
        """A leader is lost with its last loans, and the borrower can't tell the successor."""
        for leader, borrower, hold_s in (
                ("kill", "cut", NEAR_MISS_S), ("kill", "cut_from_ledgers", HOLD_S),
                ("kill", "wipe", BRIEF_S), ("pause", "pause", NEAR_MISS_S),
                ("pause", "cut_from_ledgers", HOLD_S), ("cut", "cut_from_ledgers", NEAR_MISS_S),
                ("cut_out", "cut_out", HOLD_S)):
            self.race([(leader, LEADER), (borrower, EMBEDDED)], hold_s)
            self._rest()

    def restart_beside_absent_keeper(self):
        with self._faults([("pause", "keeper:0")]):
            self._hold([("kill", "keeper:1")], 0.1)
            time.sleep(HOLD_S)

    def restart_while_halted(self):
        with self._operator.rule("firm"):
            self._hold(_each("kill", SITE))
            self._rest()

    def replace_every_keeper(self):
        """Afterwards, all that was saved before exists only in rebuilt copies."""
        # The first may still have damage that nobody has read.
        for keeper in sorted(KEEPERS, key=lambda each: each != self._keeper):
            log = self._processes.log_of(keeper)
            before = log.read_bytes().count(REBUILT)
            self._hold([("wipe", keeper)], BRIEF_S)
            give_up = time.monotonic() + 60
            while log.read_bytes().count(REBUILT) == before:
                if time.monotonic() > give_up:
                    raise RuntimeError(f"{keeper} never rebuilt its copies")
                time.sleep(0.1)

    def _scenes(self, form, rounds):
        scenes = self._short() if form == "short" else self._long() * rounds
        scenes.append(self.lose_unsaved)
        self._random.shuffle(scenes)
        middle = len(scenes) // 2
        scenes[middle:middle] = [*self._gaps(form), self.shock]
        scenes += self._exchanges_misdeeds(form)
        scenes += [functools.partial(scene, form)
                   for scene in (self.nearly_lose_leases, self.outlast_deadlines,
                                 self.lose_most_gateways)]
        if form == "long":
            scenes += [self.lose_every_gateway, self.seem_to_lose_gateways,
                       self.strand_borrowers, self.replace_every_keeper]
        return scenes

    def _prices(self, rounds):
        gaps = [scene for _ in range(rounds) for scene in self._gaps("long")]
        return [*gaps, self.strand_borrowers, self.shock]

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
            *self._outages())] + [
            functools.partial(self.race, [("kill", LEADER), ("cut", EMBEDDED)], HOLD_S)]

    def _long(self):
        singles = [[(action, self._target(action, role))] for action in ACTIONS
                   for role in ("gateway", "gateway", "leader", "ledger", "keeper", "risk",
                                "prices", "etcd") if (action, role) != ("cut", "etcd")]
        mixed = [[(action := self._random.choice(ACTIONS), self._target(action, role))
                  for role in ("gateway", "leader", "keeper", "risk", "prices")] for _ in range(5)]
        brief = [[(action, self._any("gateway"))] for action in ("pause", "cut")]
        held = singles + self._outages() + self._oddities()
        return ([functools.partial(self._hold, faults) for faults in held]
                + [functools.partial(self._hold, faults, BRIEF_S) for faults in brief]
                + [self.restart_beside_absent_keeper, self.restart_while_halted]
                + [functools.partial(self._hold, faults, self._random.uniform(0.05, 3))
                   for faults in mixed + self._random.sample(singles, 8)])

    def _gaps(self, form):
        """Each hurts other accounts than the last, whose runs may still be at its prices."""
        def gap(market, faults, hold_s=BRIEF_S):
            return functools.partial(self.gap_and_back, market, faults, hold_s)

        def fall(faults, hold_s=BRIEF_S):
            return functools.partial(self.fail_in_a_fall, faults, hold_s)

        # The writer's gap goes first. A run that completes during a fall leaves that account in
        # deficit until its next run, and a gap proves nothing of an account that is not trading.
        scenes = [gap(firm.NERVOUS, self._on_gateways("cut_from_ledgers")),
                  gap(firm.FALLEN, _each("pause", RELAYS)),
                  gap(firm.RISEN, [("pause", self._any("gateway")), ("pause", LEADER)], 0.6),
                  fall([("kill", LEADER)]),
                  functools.partial(self.lose_a_gap, firm.RISEN, LEDGERS)]
        if form == "long":
            held = [(self._on_gateways(action), hold_s) for action, hold_s in (
                ("kill", BRIEF_S), ("pause", BRIEF_S), ("pause", HOLD_S), ("cut", BRIEF_S),
                ("cut_from_ledgers", 0.6), ("cut_from_ledgers", HOLD_S), ("cut_out", 0.6),
                ("cut_out_to_ledgers", 0.6), ("cut_from_relays", BRIEF_S), ("slow_link", 0.6))]
            held += [([(action, LEADER)], 0.6)
                     for action in ("kill", "cut", "cut_out", "cut_from_relays", "slow_link")]
            held += [(faults, 0.6) for faults in (
                _each("pause", LEDGERS), _each("cut_from_relays", LEDGERS), _each("kill", RELAYS),
                _each("cut_from_feed", RELAYS), _each("slow_disk", KEEPERS), [("kill", "feed:0")],
                _each("slow_link", RELAYS), _each("pause", ("risk:0", "risk:1")), [])]
            self._random.shuffle(held)
            markets = itertools.cycle((firm.FALLEN, firm.RISEN, None, firm.NERVOUS))
            for _ in range(self._random.randrange(4)):
                next(markets)
            scenes += [gap(market, *each) if market else fall(*each)
                       for market, each in zip(markets, held)]
            scenes += [functools.partial(self.lose_a_gap, *each) for each in (
                (firm.FALLEN, firm.GATEWAYS), (firm.NERVOUS, LEDGERS + firm.GATEWAYS))]
        return scenes

    def _exchanges_misdeeds(self, form):
        late, actions = [[("kill", self._any("gateway"))]], ["pause"]
        if form == "long":
            late += [[("kill", LEADER)], [("cut_from_ledgers", self._any("gateway"))]]
            actions.append("cut")
        return ([functools.partial(self.fill_late, faults) for faults in late]
                + [functools.partial(self.kill_while_unreachable, each) for each in actions])

    def _move(self, market):
        self._market = market
        cues.write(self._layout.folder, market, self._aimed_at)

    @contextlib.contextmanager
    def _aim(self, kinds):
        """Clients press those accounts from a little before, so that each gateway has budget."""
        self._aimed_at = kinds
        self._move(self._market)
        time.sleep(AIM_LEAD_S)
        yield
        self._aimed_at = ()
        self._move(self._market)

    def _outages(self):
        return [_each("pause", LEDGERS),
                _each("pause", ("keeper:0", "keeper:2")),
                _each("slow_disk", ("keeper:0", "keeper:1")),
                [("pause", "feed:0")],
                _each("kill", SITE)]

    def _oddities(self):
        one_way = [[(action, self._target(action, role))] for action in ("cut_in", "cut_out")
                   for role in ("gateway", "leader", "keeper")]
        return [*one_way,
                _each("kill", ("etcd:0", "etcd:1", "etcd:2")),
                _each("kill", LEDGERS + KEEPERS),
                _each("pause", RELAYS),
                [("damage", self._keeper)],
                [("cut", "exchange:0"), ("wipe", self._any("gateway"))],
                [*_each("drift", LEDGERS), ("cut_from_ledgers", self._any("gateway"))]]

    def _target(self, action, role):
        if role == "keeper" and action in ("wipe", "rollback"):
            return self._keeper
        return LEADER if role == "leader" else self._any(role)

    def _any(self, role):
        return f"{role}:{self._random.randrange(COUNTS[role])}"

    def _on_gateways(self, *actions):
        return list(zip(actions, self._random.sample(firm.GATEWAYS, len(actions))))

    def _hold(self, faults, hold_s=HOLD_S):
        with self._faults(faults):
            time.sleep(hold_s)

    @contextlib.contextmanager
    def _faults(self, faults, is_repaired=True):
        faults = [(action, self._leader if node == LEADER else node) for action, node in faults]
        began = time.monotonic()
        for action, node in faults:
            self._processes.apply(action, node)
        held = time.monotonic()
        yield
        undone = time.monotonic()
        for action, node in faults:
            if is_repaired:
                self._processes.repair(action, node)
            self._log.write("fault", action=action, node=node, began=began, held=held,
                            undone=undone)

    def _rest(self):
        time.sleep(0.5)
        self._console.wait_until_ready(COUNTS["gateway"])
        time.sleep(0.5)
        self._leader = self._console.wait_until_ready(COUNTS["gateway"])
        if ended := self._processes.ended_by_themselves():
            raise RuntimeError(f"ended by themselves, with these codes: {ended}")
