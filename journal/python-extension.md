# A compiled extension for Python

## The problem

A check took 21 us from Python, of which the check itself was a hundredth. The rest built ctypes structs, checked ranges, and ran the `__init__` of frozen dataclasses.

## Options

| Option | Outcome |
| --- | --- |
| Classes of the extension's own, which make a `Decimal` only when it is read | Not built. It would be fastest, but `dataclasses.replace`, `asdict` and pickles of the released classes would break. |
| The same dataclasses, filled through their slots | Chosen. |
| nanobind | Debian 12 lacks it. pybind11's dispatch is under 1% of a profile. |
| Linking the extension with the library | Then `HEADROOM_LIBRARY` could not choose it, and `pip` would need it to build. The package loads it first instead. |

On a busy machine the median fell from 22 to 4.8 us. What is left is spread over the interpreter: about twenty attributes, five new objects, and three `Decimal`s that are
made from text. A table of recent ones saves those that recur, so it gains most where prices and sizes repeat. [Ways in](../docs/clients.md#latency-and-throughput) has the figures.

## What it found

`CancelCause` lacked `unrecorded` in C and in Python, so `poll` would have raised on the first order that was followed to its end.
