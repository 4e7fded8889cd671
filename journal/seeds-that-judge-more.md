# Checks that can fail

## The problem

Two kinds of check passed whatever the code did.

- The test of an open bug was skipped on any result, so the bug could change, or end, unseen.
- With the rule for bad prints switched off, all 640 seeds of CI passed. The audit judges by the tape, and a false print is on the tape. No seed changed a volatility or had a night.

## Known issues

`support::known_issue` now takes the right value and the wrong one, and skips only on the wrong one. The right value fails too, as a fixed bug's test should guard the fix.
One such test went by the processor's clock, and could name no value. It now asks whether an import travels in one journal entry, which is the cause of the long turn.

## False prints

| Option | Verdict |
| --- | --- |
| Put the true price on the audit's tape | Not built. The audit would no longer judge approvals at the print, which a node must take as possibly real. |
| Audit each history twice | Not built. It doubles the audit's cost, and its allowances for 50 ms hide much of a short print. |
| A drill at still prices, which knows the truth and judges after each order | Chosen. It is exact, and can restart a node in the middle. |

The drill failed 11 of the first 600 seeds under the old special cases, by 81 to 12,651. With the print left out, it failed none of 1,500.
[The one rule](one-rule-for-doubt.md) passes it.

## Volatilities and nights

Changes of volatility found nothing in their first 1,800 seeds, nor nights in 3,700. Each has a share of the seeds only, to keep CI short.

A history holds no change of reference data, so the night comes after the audit and has its own judge. Its first form failed 20 of 328 seeds by its own fault: it read the books
after the last cancels, which the exchanges' mischief may still fill. Its three commands also came within 0.1 s, before most faults, so they are now spread over the storm.
A ledger that keeps yesterday's runs is caught by the second seed.

The seeds still have no adapter and no FIX session. The adapter's books have [games of their own](seeded-venue.md).
