# The repeat of an approved deposit was told that nothing had changed

**Found by** an outside test.

**How it showed.** It got 400, though the money was in the account.

**Cause.** The console proposed it again without asking the ledger.

**Fix.** An id that the deciding shard already has goes straight to it, and gets the first answer or a rejection.

**Test.** `Console.RaisingALimitTakesTwoLoginsAndAKillTakesOne`.

**Cost.** None.
