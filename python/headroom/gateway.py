"""The embedded gateway."""

import os
from collections.abc import Iterable, Sequence
from dataclasses import replace
from decimal import Decimal

from . import _library
from .values import Answer, Event, Order, Report, Token


class Gateway:
    """Joins the cluster as gateway `index`, and numbers its orders itself.

    One thread makes all calls. An answer is not yet an acknowledgement: poll for those.
    """

    def __init__(
        self,
        cluster_file: str | os.PathLike[str],
        index: int,
        *,
        own_exchange_connection: bool = False,
        shadow: bool = False,
    ) -> None:
        _library.load()
        from . import _native

        self._gateway = _native.Gateway(
            os.fsencode(cluster_file), index, own_exchange_connection, shadow
        )
        self._answered: list[Event] = []

    def __enter__(self) -> "Gateway":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._gateway.close()

    def wait_until_ready(self, timeout_s: float) -> bool:
        """True once it has fresh prices and a lease from every shard."""
        return self._gateway.wait_until_ready(timeout_s)

    def check(self, order: Order) -> Answer:
        """Answers from this gateway's budget, or within `loan_wait`."""
        return self._gateway.check(order)

    def submit(self, order: Order, patience_s: float) -> Answer | None:
        """Like check, but may wait for budget. After None, `poll` brings the answer."""
        return self._gateway.submit(order, patience_s)

    def submit_spread(self, legs: Sequence[Order], price: Decimal, patience_s: float = 0) -> None:
        """Sends orders that are approved and trade together, or not at all.

        `price` is the net limit of one spread, and negative for a credit. It takes the place of
        each leg's own. `poll` brings an answer for each leg.
        """
        priced = [replace(leg, price=price) for leg in legs]
        self._answered += self._gateway.submit_spread(priced, patience_s)

    def cancel(self, token: Token) -> bool:
        """False if the gateway's queue is full: call again."""
        return self._gateway.cancel(token)

    def cancel_all(self, account: str, symbol: str | None = None) -> Token | None:
        """Cancels the account's orders, through whichever gateway they came.

        A MASS_CANCELLED report follows under the token. None means that the queue is full: call
        again. An unknown name raises ValueError.
        """
        return self._gateway.cancel_all(account, symbol)

    def report(self, report: Report) -> bool:
        """With own_exchange_connection, passes on a report. False means: call again."""
        return self._gateway.report(report)

    def follow(self, order: Order, answer: Answer, heard: Iterable[Report] = ()) -> None:
        """For an order from before a Restarted, or an earlier process's: `poll` brings its reports.

        `heard` are those that you have had under its token. Give an amended order's versions oldest
        first.
        """
        self._gateway.follow(order, answer, heard)

    def poll(self) -> list[Event]:
        """Returns a batch of events, which may be empty. Call it often."""
        if not self._answered:
            return self._gateway.poll()
        events, self._answered = self._answered, []
        return events
