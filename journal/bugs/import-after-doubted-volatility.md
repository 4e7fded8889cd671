# An import made cash of a volatility that had been in doubt at the close

**Found by** an outside test.

**How it showed.** A volatility jumped just before the close, and fell on the next day. A holder that was imported then gained the fall.

**Cause.** The close's figure is not noted while it is in doubt, and the import took the present one.

**Fix.** Once the day is open, such an import is refused.

**Test.** `Night.NoImportIsValuedAtTheNextDaysVolatility`.

**Cost.** For that day, such an account needs a load or `correct`.
