# Ordinary statements were refused whole

**Found by** an outside test.

**How it showed.** A load failed on a future's expiry, an expired option that was still listed, a date like 20270416, a new sector, a moved desk, or a
short written as `1500-`.

**Cause.** The reader knew none of those forms, and a sector or desk could not change.

**Fix.** [A load](../../docs/changing-data.md) reads the forms, settles positions in what has expired, and moves instruments and accounts. Leaving a
killed desk needs `--confirm`.

**Test.** `Night.AStatementCutBeforeTheExpiriesIsSettled`, `Night.AnOptionsMarkGivesTheCashAndTheVolatility`,
`Days.RenamesAndMovesKeepRulesAndOrdersAndTakeTheNewDesksControls`, `Night.LeavingAKilledDeskNeedsConfirming`.

**Cost.** [A revision's format changed](../false-money-at-night.md#formats).
