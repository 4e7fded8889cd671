# An ended gateway's spread counted leg by leg

**How it showed.** An account that one resting call spread filled by 26% was at 126% after its gateway restarted, and was stopped until the spread ended.

**Cause.** The ledger keeps an ended gateway's orders as sums by instrument and side, so it can't tell which lots are legs of one spread. Sums can't be netted,
since two spreads may each be cancelled alone.

**Fix.** The leader asks the exchanges for the account's orders, as it does to prove a deficit, and takes off what each spread's legs lose less together. It keeps that list only in memory,
and only while the sums stand. Keeping the spreads in the books would have needed a new part of the checkpoint, and each leg's place in the drop copy.

**Test.** `Spreads.ADeadGatewaysSpreadTakesNoMoreRoomUnderAnyLeader`, `Spreads.ADeadGatewaysOrdersAreNotNettedOnceItsSpreadHasFilled`, and the planted bug `free_adopted_spread`.

**Cost.** The legs still count apart for a round trip after any of those sums changes, or the leader. So they do while their exchange is away, beyond 256 spreads, and in `what-if`'s rooms.
