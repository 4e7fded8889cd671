# A browser test clicked a button before its dialog had opened

**Found by** CI, under the thread sanitizer on a busy host.

**How it showed.** `Console.ThePageRepeatsNoWithdrawalAndKeepsNoFalseFigure` failed with "element not interactable".

**Cause.** An account's buttons are always in the page, but are shown only once the account has been fetched. A click waited only until its element existed.

**Fix.** It also waits until the element can be clicked.

**Test.** That one.

**Cost.** None.
