# An older-style bust doubled the position

**Found by** an outside test.

**How it showed.** A venue undid a fill as FIX 4.2 does, with the same ExecType and ExecTransType 1. It was booked as a second purchase.

**Cause.** The adapter took FIX 4.2's fills, but never read ExecTransType.

**Fix.** ExecTransType 1 is a bust and 2 a correction. [What has two readings is held](../venue-reports.md), and stops its account.

**Test.** `Matrices.OlderBustsCorrectionsAndStatusesAreNoFills`, `Matrices.WhatLeavesTwoReadingsIsHeld`.

**Cost.** A bust of an unknown trade now stops its account until the trade comes or an operator dismisses it.
