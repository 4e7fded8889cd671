"""Times the library's own check, without the Python that is wrapped around it."""

import resource
import time


def _sleeps():
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw


class Stopwatch:
    """Stands between the Python package and the C interface's `headroom_check_amend`."""

    def __init__(self, native):
        self._check, self._nothing = native.headroom_check_amend, native.headroom_abi_version
        self.reading = {}
        native.headroom_check_amend = self._timed_check

    def _timed_check(self, *arguments):
        # An empty call shows what ctypes and the host's stalls cost by themselves.
        first = time.perf_counter_ns()
        self._nothing()
        floor_ns = time.perf_counter_ns() - first
        sleeps = _sleeps()
        began = time.perf_counter_ns()
        self._check(*arguments)
        check_ns = time.perf_counter_ns() - began
        self.reading = {"check_ns": check_ns, "floor_ns": floor_ns, "slept": _sleeps() > sleeps}
