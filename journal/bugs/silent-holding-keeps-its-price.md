# A holding that had stopped ticking kept its price

**Found by** an outside test.

**How it showed.** Nine stocks of a sector fell 10%. An account that held the tenth, which was silent, went on buying with room
that it had probably lost.

**Cause.** Only gateways guessed at quiet names, and only for the order in hand.

**Fix.** The ledger guesses too (`Guesses`), and takes the loss from the room. Blocks and deficits leave it out.

**Test.** `QuietNames.AHoldingThatHasStoppedTickingLeavesNoRoomButMakesNoDeficit`.

**Cost.** Orders are refused that would fit if the name has truly stood still. A leader passes over all names every 0.7 s. Speed
was not measured.
