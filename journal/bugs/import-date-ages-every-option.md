# An import's date aged every option

**Found by** an outside test.

**How it showed.** A cluster with no date imported a stock from a file that was three days old. Its first `open-day --date` aged all options by four days,
and exercised some. Options that were imported at night with the next day's date lost a day.

**Cause.** One count of days, from the last such import, served for contracts that count from different dates.

**Fix.** The import's command also says which instruments it brought. At the first date only those age by the days since theirs, also where a load asks whether one has ended.

**Test.** `Days.AnImportsDateCountsThoughTheClusterHasNone` and `Night.AnImportThatTheFirstLoadLeavesOutAgesByItsOwnDays`.

**Cost.** None.
