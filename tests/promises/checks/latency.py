"""What the embedded client saw of the 50 us. These are figures: a busy host can spoil any."""

import firm

QUANTILES = {"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "max": 1}


def _line(name, times_ns):
    times_ns = sorted(times_ns)
    quantiles = ", ".join(f"{label} {times_ns[int(share * (len(times_ns) - 1))] / 1000:.1f}"
                          for label, share in QUANTILES.items())
    late = sum(each > firm.ANSWER_DEADLINE_NS for each in times_ns)
    return f"{len(times_ns):8}  {name}, us: {quantiles}; {late} over 50"


def lines(story):
    timed = [answer for answer in story.events["answer"] if "check_ns" in answer]
    groups = {
        "embedded checks": timed,
        "... that approved": [each for each in timed if each["reason"] == "none"],
        "... while a node was faulty": [
            each for each in timed if story.faults_between(each["at"], each["at"])],
    }
    for name, answers in groups.items():
        if answers:
            yield _line(name, [each["check_ns"] for each in answers])
    yield _line("empty calls beside them", [each["floor_ns"] for each in timed])
    yield f"{sum(each['slept'] for each in timed):8}  checks in which the thread went to sleep"
