# The archive's files and the exports lacked rows, repeated them, or had no name

**Found by** an outside test.

**How it showed.** There was no `approve` row for an approval that only the exchange remembered, and no `cancelled` row for an ended gateway's order at a
retired exchange. With `keep_days`, new fills of an old order were left out, and a new account's fills were `#1`. After a change of leader, files that had
been moved away were written again. Once `archive --delete` had dropped an open order's approval, its later rows had no names.

**Cause.** The search for late reports knew only fills and cancels, and only after a login's closing that it could still read. Holders of a place were
counted from the journal's start. A takeover's empty entry passed for a gap.

**Fix.** The search takes listed approvals that no gateway's journal has. A retirement ends the listed orders. A
sealed life that the shard's journal no longer mentions was closed in its deleted part. A holder is found from the next change, or from the present. Only a loss that
the reader reports is a gap. Rows of an order whose approval is deleted take their names from the folder's own row of it.

**Test.** `Trail.*`, `ShortTrail.*`.

**Cost.** The first `archive` after a retirement reads each shard's whole journal. The stream, the exports and the archive still have separate readers.
