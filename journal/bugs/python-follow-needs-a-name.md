# Python's `follow` took an order and never reported it

**Found by** an outside test.

**How it showed.** It was called before the gateway knew an imported account, or after the account had been renamed. There was no error and no report.

**Cause.** The name became an id that no account has, and the records disclose no order of another account.

**Fix.** Python asks for any account. The approval's record then gives the shard. Without a record, every shard is asked.

**Test.** `Inquests.AnOrderIsFollowedWithoutItsAccountThoughAnotherShardIsSilent`.

**Cost.** Every shard's journal is read.
