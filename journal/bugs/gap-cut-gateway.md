# A gateway that had lost the ledgers spent room that a fall had taken

**Found by** an outside test.

**How it showed.** One gateway heard prices but no ledger. Another bought what it could, and the stock fell 8%. The first then approved 30,000 too
much on an account of 100,000.

**Cause.** Until its lease ended, it went on without word of what the fall had done to the account's orders and fills elsewhere.

**Fix.** Once its shard's word is `blind_max` old in a moving market, it takes what is leased elsewhere to have risen. An allowance stays unleased
until every gateway has confirmed a smaller one. See [the options](../one-bound-for-blindness.md#what-was-built).

**Test.** `Storm.WhileEveryLedgerIsHeldUpAMoveStopsJustThoseThatItHasCost`,
`OwnGuard.AWordIsAsOldAsTheBatchOfPricesThatItNamesThoughTheAgentWasHeldUp`.

**Cost.** A late word [stops every account that has leased most of its room](../one-bound-for-blindness.md#what-it-costs).
