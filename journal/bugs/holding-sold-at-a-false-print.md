# A holding that is sold at a false print can leave a deficit

**Found by** a review.

**How it shows** An account with a limit of 3,000 holds 1,000 shares at 100. They print 70, it sells them there, and a venue really fills that. When the price is back, its limit is -15,000.

**Cause** A close is [spared](close-after-a-sale-at-a-print.md) what the jump has cost the account's room. The fill makes that loss real.

**Why it stays** Until `gain_wait` is over, nothing tells a false print from a real fall. Charging the distance would refuse this sale in every real fall, just when the account must get out.
The loss is no more than the print had shown. Nothing was built for it.

**Test** `BadPrint.AHoldingThatIsSoldAtAFalsePrintLeavesNoDeficit`, which is expected to fail. `AHolderCanSellInARealCrash` holds the other side.

**Closed** by [the one rule for doubt](../one-rule-for-doubt.md), which takes the other side: the sale is refused until the jump has lasted or is confirmed. The first test now passes, and the second became `AHolderCanSellInARealCrashOnceItHasLastedOrIsConfirmed`.
