# An order that had traded stayed `unknown` for good

**Found by** an outside test.

**How it showed.** With `send_before_saving`, its gateway and its adapter ended within one save. Its shares were booked, and the inquiry never ended.

**Cause.** Only the venue remembered the order, by its token. An inquiry has only the id, and the look-up left out what the gateway's successor had salvaged.

**Fix.** The salvage names such orders, and once all have names the other ids can be called absent. `Client` also asks by the token, which needs no ring.

If the ring is lost too, only the ClOrdID is left. So that now has five letters that follow from the client's id, and the serial in base 36, which keeps it within
twenty characters. The whole id would not fit, and other fields need not come back. A note to a ledger or to the adapter's disk would not outlast a power cut.

**Test.** `Inquests.ASuccessorsSalvageNamesAnOrderThatOnlyItsVenueKnew`, `Inquests.AnOrderThatOnlyItsVenueKnewIsFoundByItsId`, `Ahead.AnOrderThatOnlyTheVenueRemembers*`, `RequestNames.*`.

**Cost.** Such ClOrdIDs are a few characters longer. A lost id of another connection, in the same account, is taken for such an order once in twelve million pairs.
