# An approval confirmed checks that neither operator had seen

**Found by** an outside test.

**How it showed.** A split came between a load's proposal and its approval, and the load undid it.

**Cause.** The change is worked out again at the approval, with the proposer's `confirm`.

**Fix.** That now covers only the checks that the proposal listed, whatever their amounts have become.

**Test.** `Closes.ASmallSplitThatALoadBroughtNeedsConfirmingByWhoeverHasSeenTheCheck`.

**Cost.** Such a change must be proposed again.
