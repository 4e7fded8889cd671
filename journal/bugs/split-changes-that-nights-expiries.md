# A split changed how that night's options expired

**Found by:** an outside test.

**How it showed:** A `split` with an after-hours price exercised calls that had lapsed at the close. A
statement with a split expired options at the new price and the old strike. A later statement that still held
a lapsed put made 20,000 of cash.

**Cause:** A split's price takes the close's place. A load took no terms for what expires with it. It valued
an ended option at its own price, and the books settled it at the earlier night's.

**Fix:** A `split` whose price would end a held option otherwise needs `--confirm`. A load takes the files'
last terms, and refuses a strike that its own split leaves as it was. What an earlier night settled counts as
cash, with a CHECK line if the underlying's position differs too.

**Test:** `Night.ASplitsPriceDecidesNoExpiryUnasked`, `Night.OptionsExpireAtTheStrikesOfTheFilesSplit`,
`Night.WhatAnEarlierNightSettledIsNotSettledAgain`.

**Cost:** None.
