# A what-if said that an order fits, beside a room of -17,500

**How it showed.** A firm's model had a minimum for each short option. `what-if` showed the deficit that 1,000 puts would make, and said `fits yes`. It said so too of orders that a credit limit or buying power blocks.

**Cause.** The verdict was only the check's own arithmetic for the account's room.

**Fix.** The largest order is also bounded by each credit limit over the account, and by its buying power, which the leader works out as it does for a block. Under a firm's model, the largest sure order is run.
If that finds a deficit, the size falls in proportion and is run again, three times at most. The answer names what binds.

A search by halves would give the exact size, but takes a dozen runs of up to 2 s.

**Test.** `OwnParts.AWhatIfSaysNoToAnOrderWhoseFillTheModelWouldFindInDeficit`, and `Console.ThePageNamesWhatBindsAnAccountAndCountsEachLossOnce` for the limits.

**Cost.** Under a firm's model, a what-if of an order takes one to four more runs. The check still approves such an order, which is [a known issue](../../docs/known-issues.md).
