# Doubt of a real crash kept a writer from buying its puts back

**Found by** an outside test of [an earlier fix](print-makes-room.md).

**How it showed** A stock really fell from 100 to 75. An account in deficit could buy back only 38 of its 100 short puts.

**Cause** The purchase was charged at the new price, and set against the slack at the old one, where the puts were worthless.

**Fix** If the room at the believed prices would hinder closing what has jumped, an account in deficit keeps its slack, and its terms let only
reduce-only orders use it.

**Test** `BadPrint.AWriterInDeficitCanBuyItsPutsBackAfterARealCrash`.

**Cost** Such an account's other orders are refused while the doubt lasts. The terms use their last spare byte.
