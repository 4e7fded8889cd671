# A new account's expired option was never settled

**Found by** an outside test.

**How it showed.** Short calls 20 in the money stayed on the books, and 5,000 shares were never assigned.

**Cause.** The books noted a final price only for what they listed before the expiry.

**Fix.** They note one for what a load lists as expired too, and the account is settled when the day opens.

**Test.** `Night.ANewAccountsExpiredOptionIsSettledThoughItWasNeverListed`.

**Cost.** None.
