# Expired options and dated orders traded a day late

**Found by** outside tests, and a review of their kind.

| Trigger | Cause | Fix | Test |
| --- | --- | --- | --- |
| The founding files were dated `20270319` or `3/19/2027`. | Either was taken for no date, so a weekend counted as one day. | The first is read, and the second refused. `founding.toml` tells an older cluster, whose files keep their meaning. | `ReferenceFolder.ABusinessDateIsReadOrRefused`, `Founding.ADateThatAnEarlierReleaseDroppedStaysDropped` |
| `open-day` was given on an open day, after a dated import into a cluster with no date. | The import's days were counted from the list of commands, which has the idle one too. | Only one that follows a close counts. | `Recent.OpeningAnOpenDayCountsNoDay` |
| Such an import met a weekend. | It counted as one day. | `open-day` asks for the date. | `Calendar.AnImportsWeekendIsNotCountedAsOneDay` |
| An order's last day was a holiday. | Friday's close can't know that Monday won't open, and nothing came between it and Tuesday. | Whatever starts a day first has each exchange end the orders of earlier days. | `Decisions.AnOrderWhoseLastDayWasAHolidayEndsBeforeTheNextDayOpens` |
| `open-day` had no date after a holiday. | It opened the holiday, and stayed a day behind for good. | It refuses a day that the clock has passed. | `Calendar.ADayThatTheClockHasPassedIsNotOpenedUnnamed` |

**Cost.** One more round trip to the exchanges for each day's start. The clock's check misses a firm that opens each day on the evening before.
