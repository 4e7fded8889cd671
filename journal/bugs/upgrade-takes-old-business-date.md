# An upgrade took a months-old business date from the founding files

**Found by.** An outside test.

**How it showed.** Release 4b40c14 had skipped a `business_date` column. After the upgrade, `open-day --date` was
refused as over 14 days on.

**Cause.** The column was read whichever release had founded the cluster.

**Fix.** It is skipped for a cluster of that release. A date that a later day has set is in the journal, and stays.

**Test.** `FirstRelease.ItsFilesHaveNoBusinessDate`.

**Cost.** None known.
