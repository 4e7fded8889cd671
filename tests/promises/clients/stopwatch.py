"""Times a check as a Python program sees it."""

import resource
import time


def _sleeps():
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw


def timed_check(gateway, order):
    """Gives the answer and the reading."""
    # An empty call shows what the clock and the host's stalls cost by themselves.
    first = time.perf_counter_ns()
    id(order)
    floor_ns = time.perf_counter_ns() - first
    sleeps = _sleeps()
    began = time.perf_counter_ns()
    answer = gateway.check(order)
    check_ns = time.perf_counter_ns() - began
    return answer, {"check_ns": check_ns, "floor_ns": floor_ns, "slept": _sleeps() > sleeps}
