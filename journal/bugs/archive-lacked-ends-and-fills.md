# The archive lacked ends and fills of crashed gateways

**Found by** an outside test.

**How it showed.** With gateways killed under load, 3 of about 8,000 approvals had no ending row. With `--delete` and no archiver, 147 orders lacked fills. By reading,
a `venue_trade` row lacked its client if the approval was deleted.

**Cause.** There were three.

- An approval that only the ring knew is in its successor's journal, and ends were sought only for a life's own.
- A fill within 5 s of a deleted stretch was taken to have been in it, and orders from that stretch were forgotten.
- Only reports were joined to the folder's approvals.

**Fix.** Such an approval gets its end in the same file, if no exchange has listed it. A deleted start is read from the folder, and an order that was approved after
it is never guessed about. Both kinds of row use the folder's approvals.

**Test.** `UnsavedTrail.AnApprovalThatOnlyTheRingKnewHasAnEnd`, `TrailWithoutArchiver.*`, `VenueWithoutArchiver.ATradeNamesItsClientThoughItsApprovalIsDeleted`.

**Cost.** `archive` waits up to 10 s for the lists of a gateway that has just crashed, and after that writes such an approval with no end. If its files were moved away too, an order from a
deleted stretch is still guessed about.

A rejection between a gateway's end and its reclaim is told only to that gateway. So its row still says `cancelled`, and its `why` says that it may have been either.
