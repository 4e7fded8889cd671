# An amend to a worse price passed the gateway's price guard

**Found by** the simulator, as `stale_approval` while a leader was being replaced.

**How it showed.** After a fall of 10% had left an account in deficit, a gateway that had no word from the ledger approved an amend to a price
through the market, which deepened the deficit.

**Cause.** The fall had taken the order's need below its token's charge, so the amend was charged nothing. A gateway in debt counts such an order
by scenario, where it seemed to lose nowhere, and such an order is spared the guard. Only an account that the ledger had stopped was protected.

**Fix.** An amend that is through the market, and free only thanks to its token, must pass the guard with the budget that is really free.

**Test.** `GuardedAmend.AnOldChargePaysForNoWorsePriceWhileTheLedgerIsUnheard`.

**Cost.** In such a spell, an embedded caller's amend that only shrinks an order through the market is refused too. A cancel passes.
