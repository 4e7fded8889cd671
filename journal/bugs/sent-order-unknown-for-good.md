# An order that had traded stayed `unknown` for good

**Found by** an outside test.

**How it showed.** With `send_before_saving`, its gateway and its adapter ended within one save. Its shares were booked, and the inquiry never ended.

**Cause.** Only the venue remembered the order, by its token. An inquiry has only the id, and the look-up left out what the gateway's successor had salvaged.

**Fix.** The salvage names such orders, and once all have names the other ids can be called absent. `Client` also asks by the token, which needs no ring.

**Test.** `Inquests.ASuccessorsSalvageNamesAnOrderThatOnlyItsVenueKnew`.

**Cost.** If the ring is lost too, no record joins the id to the token. An inquiry then stays `unknown`, and only a Follow, which has the token, is answered.
