# A statement's `expiry_days` renewed an expired option

**Found by** an outside test.

**How it showed.** Friday's file had `as_of` and no `business_date`, and gave 0 days to Friday's expiry. Loaded for Monday, the option traded again and
was not exercised.

**Cause.** With no `business_date`, the days were counted from `--date`.

**Fix.** If most of the known options would gain just the days since the last business day, all are counted from that, and the load says so. An `as_of`
alone can't tell, as files that count from `--date` may have one too.

**Test.** `Night.DaysThatAreCountedFromTheLastCloseRenewNoOption`.

**Cost.** None. Files with no known option, or a cluster with no date, still need `expiry` or `business_date`.
