# Five faults of the ways in that stand

**Found by** a review of the project's own records. None has been attempted in code. This is what each would take.

| Fault | Cause | What a fix needs |
| --- | --- | --- |
| Of two processes that run as one gateway, the older may answer for a FIX session for a lease term. | A gateway takes its own sessions back at once. | Every restart would wait 1.5 lease terms before a Logon, as a failover does, unless an epoch also named its machine. |
| After a crash, an order that had Pending New is Rejected when it is resent, and a denial may change its reason. | The answer does not wait for the session's save. | Only that wait, which a stricter `answer_when` gives. The rejection is true: such an order never left. |
| A fill that a FIX client never had is in packs that were moved away. | No other copy of it exists. | Packs that can't be moved while any session lacks a fill in them. The archive knows nothing of sessions. |
| A fill or bust is for an order beyond those that the adapter remembers. | Nothing then leads from the venue's names to a token. | A search of the archive by the venue's ids, and a session that remembers the order for as long. |
| Random ClOrdIDs slow a failover, and beyond 2,000,000 ended orders an unused one can be turned away. | Old ClOrdIDs are kept as ranges. | An exact index on disk, which the check's thread can't wait for. |
