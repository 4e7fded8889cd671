# A print of under two ranges settled an expiry

**Found by** an outside test, on real processes.

**How it showed.** A stock at 100 printed 115 for 0.4 s, as the day was closed. Calls at 105 delivered 10,000 shares.

**Cause.** Only a jump, of over two scan ranges, made a close doubtful.

**Fix.** A close that was a step of over one range gives way if the price is back, to within a quarter of a range, in `gain_wait`.
Treating it as a jump was considered. But a feed that stops at the close proves nothing, so each real move of that size would need an operator before the morning.
The first version made that final. An outside test then had a true close replaced by the old price, which a restarted feed gave once. Now the return must end the doubt, and the close is put back if the price comes to it again in that time.

**Test.** `WideClose.GivesWayIfThePriceComesBack`. `StandsThoughTheOldPriceShowsOnceMore` and three more show which closes stand.

**Cost.** A real move of that size, which is wholly undone in the minute after the close, counts as a print.

**Later,** the same was done for any sudden step, from a quarter of a range. The end of the doubt is then too little: a true close of 104 is out of doubt at 102.5. So three quarters of the step must be undone too.
A closing auction's move that is undone so far within a minute is the same input, but the rarer one. `OneWithinARangeGivesWayIfThePriceComesBack` and the next test show both. It runs only in the minute after a close, so a shock pays nothing.

**Left open.** A print stands if the feed stops on it, or restarts, as its first price may be an old close. So it does if the leader changes or the day opens before it ends.
Refusing the expiry then would need an operator after each true move at the close, as most feeds stop there. A `load` with the true price settles by that.
