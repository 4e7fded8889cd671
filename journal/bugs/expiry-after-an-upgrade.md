# After an upgrade on an expiry night, options expired at the next morning's price

**Found by** an outside test.

**How it showed.** Release a579be9 closed an option's last day with its stock at 105. After the upgrade the feed started at 99, and `open-day` let calls
at 100 lapse.

**Cause.** That release noted no closes, so the feed's first prices stood for them. So they did where the ledgers had restarted without a feed before the close.

**Fix.** The close is on no record, but the books know that it is unknown, as [imports](import-at-other-figures.md) are refused by that. Now `open-day`,
and a load that leaves the underlying out, are refused too if anything that is held would expire at it. A load of just that price ends the refusal.

**Test.** `Night.NothingThatIsHeldExpiresAtACloseThatNoLeaderSaw`.

**Cost.** Such a night needs a load, even where the feed starts with the true closes.
