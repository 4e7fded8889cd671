# An account in deficit can't sell worthless options (open)

**Found by** the simulator, as `denies_too_much`.

**How it shows.** A holder of puts that are far out of the money offers them at a cent, and is blocked with `deficit`, reduce-only or not. It forgoes the cent, and no risk.

**Cause.** No lot is charged less than a hundredth of its underlying's scan range, so that no order is free. A sale of a holding normally finds that room in the
holding's slack, and a worthless holding has none.

**Why it stays.** Without the floor, any account could sell such options short without bound. Waiving it for reduce-only orders needs the escrowed
[cover](cover.md) that only some models use. That was not tried.

**Test.** `KnownIssueInDeficit.AHolderSellsWorthlessOptionsForACent`, which is expected to fail.
