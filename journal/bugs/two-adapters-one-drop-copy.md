# Two adapters on one broker booked each fill twice

**Found by** an outside test.

**How it showed.** A sale of 1,000 shares left the account short 1,000.

**Cause.** Each took the other's fills for outside trades.

**Fix.** A trade in another adapter's instrument is left to it if it has an adapter's ClOrdID. Any other follows
`shares_drop_copy`, and is held if that is unset.

**Test.** `Matrices.ATradeInAnotherAdaptersInstrumentIsNotBookedTwice`.

**Cost.** One new key.
