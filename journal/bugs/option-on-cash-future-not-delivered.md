# An option on a cash-settled future delivered nothing

**Found by** an outside test.

**How it showed.** Five assigned puts left the account flat, where it held five futures, and five more were approved.

**Cause.** The books pass an underlying's cash settlement on to its options, which is right only for an index.

**Fix.** A change that settles options on such a future first clears the future's mark, so old entries keep their
meaning. `exercise` ignores it.

**Test.** `Night.AnOptionDeliversAFutureThatItselfSettlesInCash`.

**Cost.** An option on a future that pays cash must say so itself.
