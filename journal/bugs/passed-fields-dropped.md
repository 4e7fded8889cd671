# Parties and capacity were accepted and dropped

**Found by** an outside test.

**How it showed.** An order named a trader, an algorithm and a client, and had OrderCapacity and ManualOrderIndicator. The venue got the trader alone, and the records had no more.

**Cause.** The FIX gateway had a list of 23 tags that bear on no check, and took that to mean that they could be ignored.

**Fix.** One table says how far each such tag goes, and the gateway accepts a tag only if it reads it or that table has it. They travel as one more label. They are checked again where an embedded
caller gives them and where they leave, so no OrderQty can pass the check among them. A label for each tag would have needed a new one for each venue's wish, and can't hold a repeating group.

**Test.** `FixOrdinary.EachFieldThatIsTakenReachesTheVenue`, `FixOrdinary.AnOrderWhoseFieldsCannotBePassedOnIsRejected`, `Labels.*`.

**Cost.** A venue may reject an order for a tag that it used not to get. The parties of a mass cancel, or of a cancel for another gateway's order, were at first only recorded, as a review found. They now travel with it (`Canceller.*`, `CancelLabels.*`). A cancel with no parties still has its order's, as has one that a gateway repeats after its restart.
