"""Checks an order from Python, waits until its approval is saved, and cancels it.

    python3 main.py CLUSTER_FILE GATEWAY_INDEX
"""

import sys
import time
from collections.abc import Iterator
from decimal import Decimal

from headroom import Acknowledged, Answered, Event, Gateway, Order, Report, Restarted, Side


def events_of(gateway: Gateway) -> Iterator[Event]:
    while True:
        for event in gateway.poll():
            if isinstance(event, Restarted):
                sys.exit("the cluster gave this gateway up")
            yield event
        time.sleep(0.001)


with Gateway(sys.argv[1], int(sys.argv[2])) as gateway:
    if not gateway.wait_until_ready(30):
        sys.exit("the cluster did not answer")
    events = events_of(gateway)

    order = Order("A004", "ACME", Side.BUY, 10, Decimal("99.50"))
    answer = gateway.submit(order, patience_s=1)
    if answer is None:
        answer = next(event.answer for event in events if isinstance(event, Answered))
    print(answer.verdict.name.lower(), answer.reason)
    token = answer.token or sys.exit(1)

    next(e for e in events if isinstance(e, Acknowledged) and e.serial >= token.serial)
    print("acknowledged")
    while not gateway.cancel(token):
        time.sleep(0.001)
    print(next(event.kind.name.lower() for event in events if isinstance(event, Report)))
