# A load's price did not replace the feed's close if it was the same as last time

**Found by** an outside test.

**How it showed.** The feed closed at a stray 110 and the statement had 100 again. An account that was imported afterwards gained 50,000.

**Cause.** The books take a close from each contract in the revision, and an unchanged one was left out.

**Fix.** It is put in if the close differs, or is unknown.

**Test.** `Night.APriceThatIsStatedAgainReplacesTheFeedsClose`.

**Cost.** None.
