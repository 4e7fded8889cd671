# A FIX order was overtaken by its hedge, and then lost

**Found by:** `tests/promises`, once in two whole runs with names saved ahead, as `denied_but_live` and `missed_report`. It was never released.

**How it showed:** An order had its Pending New as the whole cluster was being killed. Its approval was salvaged from the ring, and no exchange had it. The client was told `gateway_down`.

**Cause:** What the client was told was true. Both checks hold an order to have arrived if a later one of its session has, in the same stock or its put. An order that went ahead waited only behind those in its own instrument,
so a put could pass a stock order that waited for its save. A crash just then left the hedge without what it hedged.

The first suspects, the cancel of a doubted name and the note that rejects an unsaved order, were wrong. The failed run was not kept, so this is inferred from what the two checks have in common.
A passing run then showed that the inference of the checks was false in just this way: of 16,721 neighbouring pairs of a session's orders, 60 reached the exchange in the wrong order, and each was a stock and its put.

**Fix:** No order overtakes another on its underlying, in a gateway or an adapter. The checks are unchanged.

**Test:** `Holdbacks.NoOptionOvertakesAnOrderInItsStock`.
