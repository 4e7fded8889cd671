# A test of lost approvals sometimes lost none

**Found by** CI on a saturated machine. Beside it, a run with injected stalls failed `Commands.MovedPricesReachTheGateways`.

**How it showed.** `BinaryLive.ApprovalsOfAGatewayThatIsCutOffAreHandedBack` found no approval that had been handed back: once in CI, and once in 89 more runs.

**Cause.** By reading, both were the tests'. The first wiped the gateway as soon as any approval was unacknowledged. One from before the cut would do, and those are recovered
from the keepers or an exchange. The second sent one order under the default `blind_max`, so a stall of 45 ms was enough for a refusal.

**Fix.** The first waits for an approval and for a refusal among the orders that it sends after the cut. The second keeps the default `blind_max`, and sends its first order again only if the price guard refused it, as it must after a stall.
No assertion on the outcome changed.

**Test.** Those two. `BinaryLive.AGatewayIsLostJustAsItIsCutOff` keeps the old timing, with every assertion that holds whether or not an approval is lost.
`StalePrices.WithNoStallAMoveIsChargedAtTheFirstTry` allows no refusal at the default, on simulated time.

**Cost.** None.
