# An approval was acknowledged that the records call absent

**Found by** an outside test.

**How it showed.** After a pause of 3 s, an embedded gateway acknowledged an order that had never left.

**Cause.** The acknowledgement was the ring's tail, which the next incarnation moves on as it saves what the last one
left.

**Fix.** Only what an incarnation saves itself is acknowledged, and `on_restart` ends the acknowledgements of the last
one.

**Test.** `Requests.AnApprovalThatOnlyTheNextIncarnationSavesIsNotAcknowledged`.

**Cost.** A caller must drop its unacknowledged approvals at `on_restart`. The audit's `unacknowledged` demanded the wrong
acknowledgement, and now [excuses what was unsaved](saved-but-unacknowledged.md). It still requires such an approval to be recorded.
