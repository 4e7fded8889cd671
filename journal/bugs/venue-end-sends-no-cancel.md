# `venue end` sent no cancel while the order session was down

**Found by** an outside test.

**How it showed.** The order's client was told Canceled, and the order stayed at the venue with no charge, also after the session came back and after a kill.

**Cause.** The last cancel was skipped while it couldn't be sent.

**Fix.** The books keep it until it can be. A status request follows it, so an order that is still open stops its account and is cancelled until it ends.

**Test.** `Matrices.AnOrderThatIsEndedWhileTheSessionIsDownIsCancelledOnceItIsBack`.

**Cost.** Until then, a kill says that its cancels are not confirmed.
