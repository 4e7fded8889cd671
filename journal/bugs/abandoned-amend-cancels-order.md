# An order was cancelled when the venue took a smaller amend late

**Found by** an outside test.

**How it showed.** The venue held an amend from 100 lots to 60 for over 15 s, and its gateway restarted. When the Replaced came, the whole order was cancelled.

**Cause.** The amend [had been given up](held-amend-silences-clients.md), and any Replaced of an amend that is not pending cancelled its order.

**Fix.** The order goes on under the amend's ClOrdID. It is cancelled only if the Replaced shows more lots or a worse price than are charged, or shows no open quantity.

**Test.** `AbandonedSmallerAmend.*`.

**Cost.** The client has been told that the amend was refused, and keeps the former terms. Once the 60 have filled, it hears that the rest is cancelled.

**Since.** The amend is [no longer refused](amend-rejected-by-the-adapter.md).
