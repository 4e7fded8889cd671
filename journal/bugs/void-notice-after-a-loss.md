# After `accept-loss`, a FIX client was told that live orders were void

**Found by** an outside test.

**How it showed.** The keepers lost an order that had had its New. The client gap-filled it, and got `void from 3`. The order then filled.

**Cause.** The notice rests on "nothing leaves before it is saved", which proves nothing once saved records are lost.

**Fix.** A session that may have lost records says `unknown from 3` instead.

**Test.** `FixTakeover.AfterALossTheSkippedRequestsAreUnknownAndNotVoid`.

**Cost.** None.
