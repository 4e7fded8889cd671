# A resent replace of an order in doubt gets no final answer (open)

**Found by** `tests/promises`, once, on starved cores.

**How it showed.** A FIX order and its replace were both answered as pending. All keepers were then killed, and the gateway's machine was lost. The resent replace got only a BusinessMessageReject,
"the order's outcome is not known yet, and will follow". The order's outcome did follow, but nothing more came under the replace's ClOrdID. It had never left.

**Cause.** The session had saved the order but not its answer, and nothing of the replace. `Blotter::on_change` turns away a replace of such an order, as it has no OrdStatus to give. Release 0.4.0 does the same.

**Fix.** None yet. An OrderCancelReject at once would have to state Pending New, which tells a client that the order was approved. The rejection should wait until the order is settled.

**Test.** None yet.
