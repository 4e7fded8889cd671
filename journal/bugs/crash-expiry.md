# After a real crash, options expired at yesterday's price

**Found by** an outside test.

**How it showed.** A stock fell from 100 to 45 on its puts' last day. Even after `unrestrict` they lapsed, and the writer showed 100,000 of equity for
30,000.

**Cause.** A stock that may have split kept its previous close.

**Fix.** The close is always the feed's. While it is in doubt, a day or load that would settle at it is refused. If the price comes back, that price
replaces it.

**Test.** `Closes.OptionsExpireAtACrashsPriceOnceItIsConfirmed`, `Closes.ACloseThatWasABadPrintExpiresNothing`.

**Cost.** On such a night `open-day` needs a `split` or an `unrestrict` first.
