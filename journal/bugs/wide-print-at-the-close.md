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

**Then,** for a feed that stops on the print, a new leader, and a day that opens at once. Refusing every expiry at such a close had been turned down, as most feeds stop there.
But few steps decide anything. So the books keep the price that the step left (`CloseStepsNoted`), and the plan settles each held contract at both. Only if they differ is it refused, with the two prices and the two remedies.
That takes a step of over a quarter of a range in the last minute, in a name apart from its sector, across the strike of a held option on its last day. A cash settlement and an import always differ.
The note ends when a price lasts that is nearer to the close, at `confirm-prices`, or when a load states the close. A morning at the old price leaves it: that is the print's best sign, but may be a true gap back.
An import on an open day goes ahead if that day trades nearer to the close. Refusing it too failed a test of a sound morning.
`Closes.OptionsExpireAtASmallStepThatDecidesThemOnceItIsConfirmed` and the next two show the plans, and `WideClose.IsUnprovedThroughAFailoverUntilItHasLasted` the note.

**Left open.** A print that the feed repeats for a minute has lasted, one within a quarter of a range is an ordinary tick, and prints in most of a sector are a move of that sector. Each is the same input as a true close.
