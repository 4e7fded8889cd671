"""Runs in the folder of a live cluster of the sample firm, whose gateway 2 is free."""

import dataclasses
import random
import re
import subprocess
import time
import unittest
from decimal import Decimal
from typing import Any, TypeVar

from headroom import (
    Answer,
    Answered,
    CancelCause,
    Event,
    Gateway,
    HeadroomError,
    Order,
    Report,
    ReportKind,
    Side,
    TimeInForce,
)

Wanted = TypeVar("Wanted")


def command(words: str) -> None:
    subprocess.run(["headroom", *words.split()], check=True, stdout=subprocess.DEVNULL)


class WithGateway(unittest.TestCase):
    gateway: Gateway

    @classmethod
    def setUpClass(cls) -> None:
        cls.gateway = Gateway("cluster.toml", 2)
        cls.addClassCleanup(cls.gateway.close)
        assert cls.gateway.wait_until_ready(30)

    def next_event(self, kind: type[Wanted]) -> Wanted:
        while True:
            for event in self.gateway.poll():
                if isinstance(event, kind):
                    return event
            time.sleep(0.001)

    def answer_to(self, order: Order) -> Answer:
        return self.gateway.submit(order, 1) or self.next_event(Answered).answer


class GatewayTest(WithGateway):
    def test_an_amend_gets_a_token_of_its_own(self) -> None:
        first = self.answer_to(Order("A008", "ACME", Side.BUY, 10, Decimal(99)))
        assert first.token is not None
        self.assertEqual(first.charge, 10 * first.token.unit_charge)
        amend = Order("A008", "ACME", Side.BUY, 12, Decimal(99), replaces=(first.token, 10))
        second = self.answer_to(amend)
        report = self.next_event(Report)
        self.assertEqual((report.kind, report.token), (ReportKind.AMENDED, second.token))

    def test_an_amend_is_not_charged_for_lots_that_have_filled(self) -> None:
        reports: list[Report] = []
        answers: list[Answer] = []

        def poll() -> None:
            events = self.gateway.poll()
            reports.extend(each for each in events if isinstance(each, Report))
            answers.extend(each.answer for each in events if isinstance(each, Answered))

        def approve(order: Order) -> Answer:
            answers[:] = filter(None, [self.gateway.submit(order, 1)])
            while not answers:
                poll()
            return answers[0]

        eight_in_parts = 2 << 62 | 8 << 32 | 400_000
        old = approve(Order("A008", "ACME", Side.BUY, 10, Decimal(99), venue_data=eight_in_parts))
        assert old.token is not None
        while not reports:
            poll()
        left = 10 - sum(each.quantity for each in reports if each.kind is ReportKind.FILL)
        has_ended = reports[-1].kind is ReportKind.CANCELLED
        new = approve(Order("A008", "ACME", Side.BUY, 10, Decimal(110), replaces=(old.token, 10)))
        assert new.token is not None
        while len([each for each in reports if each.kind is not ReportKind.FILL]) < 2:
            poll()
        added = new.token.unit_charge - old.token.unit_charge
        self.assertEqual(new.charge, (10 if has_ended else left) * added)

    def test_an_amend_must_repeat_a_short_mark(self) -> None:
        first = self.answer_to(Order("A008", "ACME", Side.SELL_SHORT, 10, Decimal(101)))
        assert first.token is not None
        for side, kind in [
            (Side.SELL, ReportKind.AMEND_REJECTED),
            (Side.SELL_SHORT_EXEMPT, ReportKind.AMEND_REJECTED),
            (Side.SELL_SHORT, ReportKind.AMENDED),
        ]:
            amend = Order("A008", "ACME", side, 12, Decimal(101), replaces=(first.token, 10))
            self.assertTrue(self.answer_to(amend).approved)
            self.assertEqual(self.next_event(Report).kind, kind)

    def test_a_killed_trader_is_blocked(self) -> None:
        command("kill trader TWAP --why test")
        order = Order("A008", "ACME", Side.BUY, 1, Decimal(99), trader="TWAP")
        self.assertEqual(self.answer_to(order).reason, "kill_switch")
        with self.assertRaises(subprocess.CalledProcessError):
            command("order buy A008 ACME 1 --price 99 --trader TWAP")
        command("order buy A008 ACME 1 --price 99 --trader VWAP --time-in-force ioc")

    def test_an_order_chooses_its_venue(self) -> None:
        def reason(venue: str) -> str:
            order = Order("A008", "ACME", Side.BUY, 1, Decimal(99), venue=venue)
            answer = self.answer_to(order)
            if answer.token:
                self.gateway.cancel(answer.token)
                self.next_event(Report)
            return "approved" if answer.approved else answer.reason

        self.assertEqual(reason("ARCX"), "invalid_order")
        command("add-venue XNAS exchange:0 --why test")
        command("add-venue ARCX exchange:1 --why test")
        command("kill venue ARCX --why test")
        reasons = [reason("ARCX"), reason("XNAS")]
        command("revive venue ARCX --why test")
        self.assertEqual(reasons, ["kill_switch", "approved"])

    def test_a_spread_rests_until_any_leg_is_cancelled(self) -> None:
        legs = [Order("A008", "ACME", Side.BUY, 2), Order("A008", "CHIP", Side.SELL, 2)]
        self.gateway.submit_spread(legs, Decimal("-160"))
        events: list[Event] = []

        def two(kind: type[Wanted]) -> list[Wanted]:
            while sum(isinstance(each, kind) for each in events) < 2:
                events.extend(self.gateway.poll())
            return [each for each in events if isinstance(each, kind)]

        bought, sold = (each.answer for each in two(Answered))
        assert bought.token and bought.worst_price and sold.worst_price
        self.assertEqual(bought.worst_price - sold.worst_price, Decimal("-160"))
        self.gateway.cancel(bought.token)
        ends = {(each.kind, each.token) for each in two(Report)}
        self.assertEqual(ends, {(ReportKind.CANCELLED, each.token) for each in (bought, sold)})

    def test_a_command_sends_a_spread(self) -> None:
        ioc = "--time-in-force ioc"
        command(f"order spread A008 1 buy:ACME:100 sell:ACME-C100 --price 95 {ioc}")
        with self.assertRaises(subprocess.CalledProcessError):
            command(f"order spread A008 1 buy:ACME sell:ACME --price 0 {ioc}")

    def test_a_closing_order_never_opens_a_position(self) -> None:
        self.assertTrue(self.answer_to(Order("A001", "ACME", Side.SELL, 1, closes=True)).approved)
        opening = Order("A001", "ACME", Side.BUY, 1, closes=True)
        self.assertEqual(self.answer_to(opening).reason, "would_open")

    def test_a_block_tells_what_was_needed_and_what_is_left(self) -> None:
        self.assertIsNone(self.answer_to(Order("A007", "ACME", Side.BUY, 1)).room_left)
        answer = self.answer_to(Order("A007", "ACME", Side.BUY, 10_000_000))
        self.assertEqual(answer.reason, "no_headroom")
        self.assertTrue(0 < (answer.room_left or 0) < answer.charge, answer)

    def test_a_handling_reaches_the_exchange(self) -> None:
        now = Order("A006", "ACME", Side.BUY, 1, time_in_force=TimeInForce.IMMEDIATE_OR_CANCEL)
        taking = Order("A006", "ACME", Side.BUY, 1, Decimal(105), post_only=True)
        for order, kind in [(now, ReportKind.CANCELLED), (taking, ReportKind.REJECTED)]:
            token = self.answer_to(order).token
            report = self.next_event(Report)
            self.assertEqual((report.kind, report.token), (kind, token))

    def test_a_stop_is_bounded_and_rests_until_a_mass_cancel(self) -> None:
        stop = Order("A006", "ACME", Side.BUY, 1, stop_price=Decimal(110))
        self.assertEqual(self.answer_to(stop).worst_price, Decimal("111.1"))
        with self.assertRaisesRegex(ValueError, "no symbol"):
            self.gateway.cancel_all("A006", "nothing")
        token = self.gateway.cancel_all("A006")
        reports: list[Report] = []
        while len(reports) < 2:
            reports += [event for event in self.gateway.poll() if isinstance(event, Report)]
        self.assertEqual(reports[0].kind, ReportKind.CANCELLED)
        self.assertEqual(reports[0].cause, CancelCause.MASS_REQUEST)
        assert token is not None
        self.assertEqual(reports[1], Report(token, ReportKind.MASS_CANCELLED, 1))

    def test_a_mass_cancel_goes_by_the_names_of_today(self) -> None:
        def rename(old: str, new: str) -> None:
            command(f"rename {old} {new} --why test")
            deadline = time.monotonic() + 60
            while self.gateway.check(Order("A006", new, Side.BUY, 0)).reason != "invalid_order":
                self.assertLess(time.monotonic(), deadline, f"never {new}")
                time.sleep(0.001)

        answer = self.answer_to(Order("A006", "EMBR", Side.BUY, 1, Decimal(57)))
        rename("EMBR", "EMBS")
        self.addCleanup(rename, "EMBS", "EMBR")
        with self.assertRaisesRegex(ValueError, "no symbol"):
            self.gateway.cancel_all("A006", "EMBR")
        token = self.gateway.cancel_all("A006", "EMBS")
        reports: list[Report] = []
        while not reports or reports[-1].token != token:
            reports += [event for event in self.gateway.poll() if isinstance(event, Report)]
        self.assertEqual(
            [(report.token, report.kind, report.quantity) for report in reports[-2:]],
            [(answer.token, ReportKind.CANCELLED, 1), (token, ReportKind.MASS_CANCELLED, 1)],
        )

    def test_unknown_names_are_blocked_with_the_reason(self) -> None:
        for account, symbol, reason in [
            ("nobody", "ACME", "unknown_account"),
            ("A001\0x", "ACME", "unknown_account"),
            ("A001", "nothing", "unknown_instrument"),
        ]:
            answer = self.gateway.check(Order(account, symbol, Side.BUY, 1))
            self.assertEqual((answer.approved, answer.reason, answer.token), (False, reason, None))

    def test_a_name_is_looked_up_anew_as_its_id_may_have_changed(self) -> None:
        order = Order("A001", "DATA", Side.BUY, 0)
        self.assertEqual(self.gateway.check(order).reason, "invalid_order")
        for names, reason in [("DATA DATB", "unknown_instrument"), ("DATB DATA", "invalid_order")]:
            command(f"rename {names} --why test")
            deadline = time.monotonic() + 60
            while self.gateway.check(order).reason != reason:
                self.assertLess(time.monotonic(), deadline, f"never {reason}")
                self.gateway.poll()
                time.sleep(0.001)

    def test_numbers_are_never_wrapped_or_rounded(self) -> None:
        for quantity, price in [(2**64 + 1, "1"), (1, "1.0000001"), (1, "1e30"), (1, "NaN")]:
            with self.assertRaises(ValueError):
                self.gateway.check(Order("A001", "ACME", Side.BUY, quantity, Decimal(price)))

    def test_a_value_of_the_wrong_type_is_named(self) -> None:
        order = Order("A001", "ACME", Side.BUY, 1)
        wrong: list[tuple[dict[str, Any], str]] = [
            ({"price": 1.5}, "a float is not exact"),
            ({"quantity": 1.5}, "float"),
            ({"side": TimeInForce.DAY}, "is no Side"),
        ]
        for change, cause in wrong:
            with self.assertRaisesRegex(TypeError, cause):
                self.gateway.check(dataclasses.replace(order, **change))

    def test_a_256th_comes_back_exactly(self) -> None:
        for price in map(Decimal, ["99.9921875", "99.00390625", "99.99609375"]):
            answer = self.gateway.check(Order("A001", "ACME", Side.BUY, 1, price))
            self.assertEqual(answer.worst_price, price)

    def test_the_millionth_nearest_to_a_256th_stands_for_it(self) -> None:
        for given, meant in [("99.992188", "99.9921875"), ("99.992187", "99.992187")]:
            answer = self.gateway.check(Order("A001", "ACME", Side.BUY, 1, Decimal(given)))
            self.assertEqual((answer.approved, answer.worst_price), (True, Decimal(meant)))

    def test_a_failed_start_names_the_cause(self) -> None:
        with self.assertRaisesRegex(HeadroomError, "missing.toml"):
            Gateway("missing.toml", 2)


class RestartTest(WithGateway):
    def test_an_order_of_an_earlier_gateway_is_followed_to_its_end(self) -> None:
        order = Order("A002", "ACME", Side.BUY, 7, Decimal(90))
        answer = self.answer_to(order)
        # The exchange has the first once it has ended this one.
        self.answer_to(dataclasses.replace(order, time_in_force=TimeInForce.IMMEDIATE_OR_CANCEL))
        self.next_event(Report)
        self.gateway.close()
        with self.assertRaisesRegex(HeadroomError, "the gateway is closed"):
            self.gateway.poll()
        command("order cancel-all A002")

        self.setUpClass()
        self.gateway.follow(order, answer)
        report = self.next_event(Report)
        self.assertEqual(
            (report.token, report.kind, report.quantity, report.cause),
            (answer.token, ReportKind.CANCELLED, 7, CancelCause.UNRECORDED),
        )


class HeardTest(WithGateway):
    def held(self) -> int:
        shown = subprocess.check_output(["headroom", "account", "A009"], text=True)
        row = re.search(r"^ *ACM[EX] +(-?[\d,]+)", shown, re.MULTILINE)
        return int(row[1].replace(",", "")) if row else 0

    def test_the_lots_heard_through_restarts_and_a_rename_are_those_booked(self) -> None:
        draw = random.Random(1)
        before = self.held()
        placed: list[tuple[Order, Answer]] = []
        heard: list[Report] = []
        answers: list[Answer] = []

        def poll() -> None:
            events = self.gateway.poll()
            heard.extend(each for each in events if isinstance(each, Report))
            answers.extend(each.answer for each in events if isinstance(each, Answered))
            time.sleep(0.001)

        for life in range(3):
            for _ in range(8):
                in_parts = 2 << 62 | draw.randrange(1, 9) << 32 | draw.randrange(1_500_000)
                order = Order("A009", "ACME", Side.BUY, 10, Decimal(99), venue_data=in_parts)
                answers[:] = filter(None, [self.gateway.submit(order, 1)])
                while not answers:
                    poll()
                placed += [(order, answers[0])] if answers[0].approved else []
            while not any(each.token == placed[-1][1].token for each in heard):
                poll()
            self.gateway.close()
            if life == 2:
                command("rename ACME ACMX --why test")
                self.addCleanup(command, "rename ACMX ACME --why test")
            self.setUpClass()
            for order, answer in placed:
                own = [each for each in heard if each.token == answer.token]
                self.gateway.follow(order, answer, own)

        while sum(each.kind is not ReportKind.FILL for each in heard) < len(placed):
            poll()
        lots = sum(each.quantity for each in heard if each.kind is ReportKind.FILL)
        self.assertEqual(self.held() - before, lots)


if __name__ == "__main__":
    unittest.main()
