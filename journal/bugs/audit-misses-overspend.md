# The audit passed an overspend just after a fall

**Found by** an outside test.

**How it showed.** A history that spent 148% of its run's limit just after a fall exited 0.

**Cause.** Any node's prices were allowed to be a lease old, so the fills were valued at the price before the fall, as a gain.

**Fix.** [A fill is valued at prices since it traded](../audit-blind-50ms.md#a-fills-price), or by what its open order lost at older ones.

**Test.** `Overspend.AFillGainsNothingFromAPriceBeforeItTraded`, `Overspend.NorDoesASaleAfterARise`,
`Overspend.AnOrderThatAFallHasJustFilledMayStillCountAsItDid`.

**Cost.** A history that passed may now exit 3. The stricter audit takes [more CPU](../audit-blind-50ms.md#cost).
