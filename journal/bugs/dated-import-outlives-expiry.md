# An import's date was lost on a cluster that had none

**Found by** an outside test.

**How it showed.** An option was imported on a Friday, with that `business_date` and Monday's `expiry`. After `open-day --date` for Monday and for Tuesday,
it still traded.

**Cause.** Only its count of days was kept, and the first date counted as one day.

**Fix.** The import's command keeps the date, and the cluster's first date ages contracts by the days since that which have not been counted.

**Test.** `Days.AnImportsDateCountsThoughTheClusterHasNone`.

**Cost.** None. Until a date is given, each `open-day` still counts one day.
