# A garbled BodyLength swallowed the messages behind it

**Found by** a review.

**How it showed.** A short message that announced 50,000 bytes hid all that followed, cancels included, until so many had come. Only then was the gap seen and a resend asked for.

**Cause.** An oversized message is skipped by its announced length, so that it still uses up its number. A venue's is waited for in the same way.

**Fix.** If over 4,096 bytes are announced, the first fields are read. A CheckSum among them, outside any data field, ends the message there as garbled.

**Test.** `FixCodec.AGarbledLengthOfAnySizeHoldsUpNoLaterMessageAndAQuotedEndIsNoEnd`.

**Cost.** None. A wrong length of up to 4,096 still takes so many bytes with it, as FIX's acceptance scripts expect.
