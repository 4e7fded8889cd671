# An amend of a stop that was live already escaped its collar and its charge

**Found by** an outside test.

**How it showed.** A triggered stop-limit was amended to trade 50% through a collar of 20%. A stop with no limit moved
its collar to the new stop. A reduce-only one locked in any loss for a charge of 0.

**Cause.** The check measures a stop from its stop price while the market is short of that, and can't know that an
earlier price has triggered it.

**Fix.** The simulated exchange, which knows, rejects an amend of a triggered stop to a worse price if its stop is ahead
of the market. The gateway's agent watches every stop and does so too, whatever the venue. It can miss a touch that is over
within one of its turns, or that only the venue's own prices show.

**Test.** `Requests.AnAmendOfALiveStopCannotTakeItsCollarToAStopFurtherOut`, `LiveStop.CannotBeMovedAwayForNothing`,
`LiveStop.AnOrdinaryOneKeepsItsCollarWhateverTheVenue`.

**Cost.** Such an order must be cancelled and sent anew. Two entries in the agent's maps for each stop, and none in the check.
