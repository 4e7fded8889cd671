# A full account can't sell two whole holdings through two gateways (open)

**Found by** an outside test.

**How it shows.** It holds 1,000 each of two stocks in different sectors, and has a limit of 0. With one offered whole through one gateway, the sale of
the other through another is refused with `budget_elsewhere`. Both pass through one gateway.

**Cause.** Each holding needs 12,000. Where the first rises and the second falls, the slack is 24,000 and the first sale loses 12,000, and the other
way round for the second. So each gateway needs exactly half of the slack, though never in the same scenario. A gateway's
[weight](../docs/counting.md#at-a-gateway) is one share for all scenarios, and a loan is a little less than the slack, so two halves are not to be had.

**What would mend it.** Nothing within the present messages:

| Attempt | Why not |
| --- | --- |
| Lend all of the slack | Charges round up and a loan rounds down, so the halves still don't fit, and the first tick would stop the account. |
| Let weights add up to more than one | Both gateways could then spend in the same scenario, which overspends. |
| Send each gateway a loan of its own shape | The ledger hears a gateway's use in only four scenarios, so it can't tell where the first sale leaves slack unused. |

It is a refusal, on the safe side, and the sale passes through the first gateway or once the first has ended.

**Test.** Expected to fail: `KnownIssueInClosing.AFullAccountSellsTwoHoldingsThroughTwoGateways`.
