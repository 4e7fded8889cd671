# A full account couldn't sell two whole holdings through two gateways

**Found by** an outside test.

**How it showed.** It held 1,000 each of two stocks in different sectors, and had a limit of 0. With one offered whole through one gateway, the sale of
the other through another was refused with `budget_elsewhere`, however often it came. Both passed through one gateway.

**Cause.** Each holding needs 12,000. Where the first rises and the second falls, the slack is 24,000 and the first sale loses 12,000, and the other
way round for the second. So each gateway needs half of the slack, though never in the same scenario. A gateway's
weight is one share for all scenarios, and a loan is a little less than the slack, so two halves were not to be had.

**Fix.** When open orders keep a recall of weight from being met, all gateways trade their weight for an earmark: of the slack that
each already holds, what its orders lose in each scenario. The trade gives no gateway more than it had, so it needs no confirmation. The ledger saves the earmarks,
and lends only the room beside them. All must trade at once, as the smaller loan would leave a debt with any that still rested on it.

| Other way | Why not |
| --- | --- |
| Lend all of the slack | Charges round up and a loan rounds down, and three holdings would need three halves. |
| Let weights add up to more than one | Both gateways could then spend in the same scenario. |
| Give the second sale [cover](../cover.md) | Its charge would be a millionth, and no longer its worst loss. |
| Keep earmarks unsaved, like weights | Nothing would bound what a gateway holds that a new leader can't hear. |

**Test.** `Earmarks.*` in `tests/simulation`, and `Shard.AnEarmarkOutlastsACheckpointAndEndsWithItsGateway`. The first 600 seeds make about 1,700 earmarks.
With all weight traded every 300 ms, 1,500 seeds made 24,000 and passed. With the ledger then ignoring them, 20 of 123 failed.

**Cost.** A new record, and a list at the end of a checkpoint, which earlier releases can't read. While a gateway has an earmark, each of its reports on the account is 1 KiB longer.
A trade refuses the account's orders for a few round trips, at most once in 100 ms. Speed was not measured.
