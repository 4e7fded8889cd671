# Fills were dropped when a venue's ids restarted each day

**Found by** an outside test.

**How it showed.** A venue began OrderID and ExecID from 1 each day, as FIX allows. The second day's 300 shares were never booked.

**Cause.** A trade was known by those two ids alone, so a namesake was taken for a repeat.

**Fix.** Several trades may share a name, and [each keeps its evidence](../venue-reports.md#telling-a-repeat-from-a-namesake): day, time, order and
terms. One that could be either is held.

**Test.** `Matrices.NamesMayComeAgainOnAnotherDay`, `BrokerTest.TheFirstBooksOpenWithTheSameFillsUnderTheSameNumbers`.

**Cost.** The adapter's books have a new version, in which a trade takes 72 bytes instead of 40.
