# In a crash, a partly hedged holder can't close until its next run

**Found by** an outside test of [the charge for a hedged close](hedged-close-at-a-print.md), which brought it.

**How it shows.** A stock really falls 30%. Of 150 holders with a few puts, most still get `price_move` for a reduce-only sale after 10 s. With no puts all pass.

**Cause.** Such a close pays for the part of the jump that its puts have hidden. Its margin bears that only once the account is stopped as `deficit`, which takes a run.

**Tried.** Nothing was built. Giving that relief to every stopped account would let more sales at a false print overspend.

**Test.** `KnownIssuesHedged.APartlyHedgedHolderClosesInACrashBeforeItsNextRun`.

**Closed** by [the one rule for doubt](../one-rule-for-doubt.md). Like any holder that can't afford the jump, it waits for the doubt to end, and then for no run: `BadPrint.APartlyHedgedHolderClosesInAConfirmedCrashBeforeItsNextRun`.
