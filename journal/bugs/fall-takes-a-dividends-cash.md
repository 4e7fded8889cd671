# A fall that was no dividend took the cash of two that were

**Found by** a seeded game of nights.

**How it showed.** A statement had dividends in two stocks, and a third stock 2% under the feed's close. The load called that fall the dividend. The real ones counted twice until those stocks traded.

**Cause.** Falls were tried one at a time, the largest first, and each needed only half of its cash in most holders. The same accounts held all three, so the first took the others' cash.

**Fix.** A set of falls that explains its holders' cash to within 2% is tried first, by the same rules.
The first try took that set with no further test. A long's and a short's falls that cancel then passed beside a true dividend, as an outside test showed.

**Test.** `Night.AFallThatIsNoDividendTakesNoCashOfThoseThatAre`, `FallsThatCancelBesideADividendAreNone`.

**Cost.** None. Two dividends that cancel to the cent in one account, a long's and a short's, still show nothing unless most holders of each are others. With no others, such files are those of two falls. That account's equity stays right,
but for the dividend of shares that its expiring options deliver. `KnownIssueDividendsThatCancelInTheirOnlyHolderAreSeen` is expected to fail.

**Later,** an outside test had a pair whose falls cancel in their only holder pass for two dividends, as it fell further than a true payer in that account. The long's fall took the payer's cash, and the short's gave it back.
Such a pair fits any cash, so it is now left out of the set that is tried first. `NorAreThoseThatAreDeeperThanIt` shows that. Three or more falls that cancel to the cent are still tried with the rest.
