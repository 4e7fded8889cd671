# A bust named the wrong one of two equal fills

**Found by** an outside test.

**How it showed.** An order had two fills of 4 lots at 99, and the venue busted the first. ExecRefID named the second.

**Cause.** A bust's report had only lots and a price.

**Fix.** It also says how many of the order's later fills have the same terms, in bits that a bust left zero. The trade's own id would have needed a larger report on every way in.

**Test.** `FixRequests.ABustNamesTheRightOneOfEqualFills`, `VenueNames.ABustCountsTheLaterFillsOfTheSameTerms`.

**Cost.** For a bust, the adapter looks through the trades between its order's fills.
