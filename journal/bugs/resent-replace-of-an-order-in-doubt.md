# A resent replace of an order in doubt got no final answer

**Found by** `tests/promises`, twice, on busy cores.

**How it showed.** A FIX order and its replace were both answered as pending. All keepers were then killed, and the gateway's machine was lost. The resent replace got only a BusinessMessageReject,
"the order's outcome is not known yet, and will follow". The order's outcome did follow, but nothing more came under the replace's ClOrdID. It had never left.

**Cause.** The session had saved the order but not its answer, and nothing of the replace. `Blotter::on_change` turned away a replace of such an order, as it had no OrdStatus to give. Release 0.4.0 did the same.

**Fix.** No order of an earlier process can be amended, whatever its outcome. So the replace gets the same OrderCancelReject as for any such order, with Pending New as the order's status.

**Test.** `FixCancels.AReplaceOfAnOrderWhoseAnswerACrashHasLostIsRejectedForGood`.

**Cost.** That status may be of an order that was never approved. Its Rejected then follows.
