# One lost message ended a true deficit

**Found by** the simulator, as `missed_deficit` on a lossy network.

**How it showed.** An account in deficit was shown as merely full until its next run. Orders whose cancels had been lost rested on.

**Cause.** The leader asks the exchanges for the account's orders every 100 ms. With no answer it had no proof, so the deficit ended, and an
earlier whole ruling counted as the last that was needed.

**Fix.** A ruling on part of the orders leaves the question open, with prices counting as they did, until every exchange has answered.

**Test.** `DeficitProof.OneIsNotForgottenWhenTheExchangeMissesAQuestion`.

**Cost.** While an exchange is away, an account that is beyond its upper bounds after a run is asked about every 100 ms, and prices count for it meanwhile.
