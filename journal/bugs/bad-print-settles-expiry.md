# A bad print at the close became a settlement price

**Found by** an outside test.

**How it showed** A future at 4,000 printed 40,000 just before `close-day`, and was paid out at that. Equity of 100,000 became 3,700,000.

**Cause** The close was the feed's last price, though the ledger doubted it. Only a step like a split's held up an expiry.

**Fix** The books list the closes that were in doubt. Nothing is settled or imported at one. It stands once it has lasted or is confirmed, and gives
way to the feed's price if that comes back.

**Test** `Closes.NothingExpiresAtAJumpThatTheFeedCorrects`, `Closes.OptionsExpireAtAJumpOnceItIsConfirmed`, `DoubtedClose`.

**Cost** After a real jump in the last minute, an expiry waits for `gain_wait` or `unrestrict`. There is a new record, `ClosesDoubted`.
