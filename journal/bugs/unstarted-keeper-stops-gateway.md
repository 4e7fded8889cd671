# A keeper that had never run stopped a restarted gateway

**Found by:** an outside test.

**How it showed:** With `keepers` raised in the file and the new one not yet started, a gateway that restarted
saved nothing, and refused every order.

**Cause:** Its journal was placed on the new keeper. The other two count for nothing until they have heard
from the third.

**Fix:** A starting gateway pings the keepers, if there are more than `ledger_keepers`, and places its journal
below the first added one that is silent. The directory raises the count again once that has registered.

**Test:** `AddedKeeper.IsLeftOutOfAGatewaysJournalsUntilItRuns`.

**Cost:** Such a start takes 500 ms longer while a keeper is down.
