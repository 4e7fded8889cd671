"""The same measurement as main.cpp's, for the Python package.

    python3 measure.py CLUSTER_FILE FREE_GATEWAY
"""

import sys
import time

from headroom import Gateway, Order, Side

SAMPLES = 10_000
ORDER = Order("A001", "BOLT", Side.BUY, 1, venue_data=1 << 62)  # It expires at once.


def latencies_us(gateway: Gateway) -> list[float]:
    times = []
    for _ in range(SAMPLES):
        start = time.perf_counter()
        gateway.check(ORDER)
        times.append((time.perf_counter() - start) * 1e6)
        while gateway.poll() or time.perf_counter() < start + 200e-6:
            pass
    return sorted(times)


def throughput(gateway: Gateway) -> float:
    approved = 0
    start = time.perf_counter()
    while time.perf_counter() < start + 2:
        approved += sum(gateway.check(ORDER).approved for _ in range(64))
        gateway.poll()
    return approved / (time.perf_counter() - start)


with Gateway(sys.argv[1], int(sys.argv[2])) as python_gateway:
    if not python_gateway.wait_until_ready(30):
        sys.exit("the gateway is not ready")
    latencies_us(python_gateway)
    took = latencies_us(python_gateway)
    late = sum(each > 50 for each in took) / SAMPLES
    print(f"{'Python':10}{took[SAMPLES // 2]:8.2f}{took[SAMPLES * 99 // 100]:8.2f}{late:11.2%}"
          f"{throughput(python_gateway):12.0f}")
