# One absent exchange and a new scan range stopped the firm

**Found by** an outside test.

**How it showed.** With an exchange down and a gateway restarted, `risk-terms` had every order refused until the exchange was
back. One fill that was stuck there did the same to its shard.

**Cause.** New contracts stopped all accounts until every incarnation had confirmed them or was reclaimed, and every older fill
was booked. Both need all exchanges.

**Fix.** Once every gateway with a lease has confirmed, what the others hold is a blind spot that is scaled by the change
(`BlindSpots::allow_for`), and so are the fills. Only accounts without room for that stay stopped.

**Test.** `AbsentExchange.*ScanRange*` in `tests/simulation`.

**Cost.** Not measured. [Other changes](new-day-waits-for-exchange.md) are scaled too.
