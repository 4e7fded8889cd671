# A dividend counted twice beside a split or an assignment

**Found by:** an outside test.

**How it showed:** Equity was 270,000 and not 250,000 after a split on the same night, and 260,000 after a
covered writer was assigned.

**Cause:** The feed took the source's close in the old shares for a trade. `split` dropped the superseded
price, and a load looked for no dividend in a stock that it split. Holders voted by the shares that they had
before exercises.

**Fix:** A price in the old shares ends nothing. A split divides the superseded price. A load looks for a
dividend in the old shares, among the holders after exercises.

**Test:** `Night.ADividendWithASplitDisplacesTheAdjustedClose`, `Night.AnAssignedWriterHidesNoDividend`.

**Cost:** None.
