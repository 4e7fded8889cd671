# The console took a second withdrawal after an edit of Why

**Found by** an outside test.

**How it showed.** After a withdrawal of 1,000 was in force, one more letter in Why and Enter took another 1,000. A file that was mended on disk could
not be sent again, and the page said that it may be saved.

**Cause.** Any input gave the form a new command id. A browser refuses to read a file that has changed since it was chosen, and that looked like a
lost answer.

**Fix.** The dialog keeps its last command for as long as the form asks for the same thing, whatever Why, the name and the confirmation say. Files are
read once, before anything is sent, and one that can't be read is asked for again.

**Test.** `Console.ThePageRepeatsNoWithdrawalAndKeepsNoFalseFigure`.

**Cost.** Two equal withdrawals need the dialog to be opened twice.
