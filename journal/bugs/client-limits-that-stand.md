# Limits of the ways in that stand

**Found by** a review of the project's own records. None has been attempted in code. This is what each costs, and what it would take.

| Fault | Cause | Cost | What a fix needs |
| --- | --- | --- | --- |
| After a crash, an order that had Pending New is Rejected, and a denial may change its reason. | The answer does not wait for the session's save. | The client must send it again. The rejection is true: such an order never left. | Only that wait, which a stricter `answer_when` gives. |
| A fill that a client never had is in packs that were moved away. | No other copy of it exists. | That order gets no report until the packs are back. The books are right. | Packs that can't be moved while any client lacks a fill in them. The archive knows nothing of clients. |
| A fill or bust is for an order beyond those that the adapter remembers. | Nothing then leads from the venue's names to a token. | The client's position differs from the books until it compares them. | A search of the archive by the venue's ids, and a session that remembers the order for as long. |
| Random ClOrdIDs slow a failover, and beyond 2,000,000 ended orders an unused one can be turned away. | Old ClOrdIDs are kept as ranges. | Seconds at a failover, or an order that must be sent under another name. | An exact index on disk, which the check's thread can't wait for. |
| A ClOrdID is a new order again a day after its order ended. | Every release has forgotten it then. The promises once said "never", of the names beyond the last 2,000,000, and left that day out. | A client that repeats yesterday's order trades again. | None is wanted. FIX asks only that a ClOrdID be unique within its day, so engines that count afresh would be shut out for good. |
| A ClOrdID of a session whose file or journal is lost trades again if it is sent with no flag, unless [its gateway still has a note of it](session-began-in-the-lost-stretch.md). | The session had the only whole index of its names. | A second trade, which is checked and charged. | The approvals' labels have the names, where those survive. But a Logon would wait for a reading of a day of all gateways' records, and a loss that takes the session may take those too. |
