# Loading the books' own snapshot made cash

**Found by:** an outside test.

**How it showed:** The holder of calls that lapsed that night got their last time value back: 44,296.

**Cause:** An equity of one day was turned into cash at the options' values of the next. A snapshot could also
have a price that was in doubt.

**Fix:** An option with no mark counts at its days left on the files' `business_date`. On its last day that is
no time value, as a clearer has it, so a snapshot writes a mark for those. Marks for all were rejected, as a
load would take a weekend's decay for a higher volatility. A snapshot is refused while a lone jump of anything held is in doubt.
The first try wrote the figure from before the jump, and so undid a real fall.

**Test:** `Night.AnEquityIsOfTheFilesOwnBusinessDate`.

**Cost:** None.
