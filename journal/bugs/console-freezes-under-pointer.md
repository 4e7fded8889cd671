# A resting pointer froze the accounts' figures

**Found by** an outside test.

**How it showed.** Through a crash, the rows under the pointer kept their old figures.

**Cause.** Rows kept their places so that a click would hit its account. Those that had left the list's first page got no new figures.

**Fix.** [The page asks for those rows by id](../risk-desk-figures.md#rows-under-the-pointer), says that it holds them, and lets go after 5 s without a
move.

**Test.** `Console.KeepsFiguresLiveUnderThePointerAndSetsControls`.

**Cost.** One more request in each refresh while rows are held. Its time was not measured.
