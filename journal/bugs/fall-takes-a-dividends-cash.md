# A fall that was no dividend took the cash of two that were

**Found by** a seeded game of nights.

**How it showed.** A statement had dividends in two stocks, and a third stock 2% under the feed's close. The load called that fall the dividend. The real ones counted twice until those stocks traded.

**Cause.** Falls were tried one at a time, the largest first, and each needed only half of its cash in most holders. The same accounts held all three, so the first took the others' cash.

**Fix.** A set of falls that explains its holders' cash to within 2% is tried first, by the same rules.
The first try took that set with no further test. A long's and a short's falls that cancel then passed beside a true dividend, as an outside test showed.

**Test.** `Night.AFallThatIsNoDividendTakesNoCashOfThoseThatAre`, `FallsThatCancelBesideADividendAreNone`.

**Cost.** None.

**Later,** an outside test had a pair whose falls cancel in their only holder pass for two dividends, as it fell further than a true payer in that account. The long's fall took the payer's cash, and the short's gave it back.
Such a pair fits any cash, so it is now left out of the set that is tried first. `NorAreThoseThatAreDeeperThanIt` shows that. Three or more falls that cancel to the cent are still tried with the rest.

**Then,** what was left had one root: the files had no way to say a dividend, so each guess that failed was silent. Now `ex_dividend` says it, and the load asks for that where it can't tell.

| Case | Before | Now |
| --- | --- | --- |
| A long's and a short's dividends cancel in one account, and another holder of one has its cash. | Two falls, as that holder was no majority. | Both are dividends. The one holder's cash shows the first, which uncovers the second. |
| They cancel in all their holders. | Two falls. | The files are those of two falls, so no rule can tell. It asks if options expire on one or a holder is left out. Otherwise both readings give the same books. |
| A fall of over 4% that no holder is paid for, with expired options valued at the old close. | A fall, and the options expired at it. | It asks. Taking it for a dividend would believe a feed's bad close on the word of equities that may only be stale. |
| A second load has the fall and takes the cash back. | The options still expired before a dividend. | They expire at the lower price. |

The first try at the last looked at the cash before the expired options were explained, and so took a covered writer's repeated load for one that took the dividend back.
Under the simulated feed nothing is guessed, as its closes have nothing to do with the files'. `CancellingFalls` and `ALargeFallThatMayBeADividendNobodyIsPaidIsAskedAbout` are the tests.
