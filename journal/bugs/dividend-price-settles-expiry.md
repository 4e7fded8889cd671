# Options expired at the price after that night's dividend

**Found by** an outside test.

**How it showed.** A stock closed at 100 on expiry Friday, and Monday's statement had it at 98 with the holders' cash. The 99 calls lapsed, and the 99 puts were assigned.

**Cause.** A load settled at its own prices, even where it had just found that one lacks a dividend.

**Fix.** Such a stock's options expire at the feed's close, and files that are sent again use the price of the first. The books keep the stated price as the close.
The first try left the delivered shares without their dividend, which gave a writer false money, as an outside test showed. The load now pays or charges it.

**With no shareholder, nothing showed the dividend.** The options do: files that have the stock at 98 and a 99 call at 1.00, by its mark or in its holder's equity, were valued at the close.
An option with no mark was also taken to be in the equity at the lower price, which made cash. It now counts at the close.
Choosing for each account whichever price fits better was dropped, as a load that is given again could choose otherwise.

**A corrected statement lost its dividend.** It still held options that the first had settled, so their delivered shares seemed to have been paid nothing, and outvoted the holders.
The books are now compared as they were before that settlement, for each account whose shares differ by just the delivery.

**A strike between the two prices hid it too.** The old books had a 99 call at 96, so its exercise seemed to lose three quarters of the dividend.
Where an account's shares show that its options were decided at the close, what that came to is now explained first.

**A repeated load took the delivered shares' dividend away.** The books kept only the price of the load that had ended the option, and another clearer's had shown no dividend.
The superseded price can't stand in for the close, as it may be an earlier night's. So a later load that night, which settles above the stated price, now replaces the final price.

**Test.** `Night.OptionsExpireBeforeThatNightsDividend`, `ALoadThatIsRepeatedAfterAnothersExpiryKeepsTheDeliveredDividend`, `ADividendShowsWhateverStrikeHasDeliveredItsShares`, `ACorrectedStatementShowsItsDividendThoughTheFirstHasSettledAnExpiry`, `OptionsExpireBeforeADividendThatNobodyIsPaid`, `OptionsExpireAtALowerCloseThatTheEquitiesShow` and `AnUnmarkedOptionThatExpiresBeforeADividendMakesNoMoney`.

**Cost.** Options alone show only a fall of up to 4%, so that files with stale equities don't turn a market's fall into a dividend. A load looks for no dividend under the simulated feed.
`OptionsExpireBeforeALargeDividendThatNobodyIsPaid` is expected to fail. So is `AnOptionThatIsBookedAfterItsExpiryGetsItsSharesDividend`: a late fill or a `correct` is settled by the books, which
keep the close but not the dividend. The next statement mends that cash.
