# A new leader said that a stopped exchange was still running

**Found by** a seed.

**How it showed.** `retire-exchange` was rejected just after a failover.

**Cause.** A leader counts every exchange's silence from its own election.

**Fix.** If it has not heard that exchange, it answers only once it has led for 0.8 s. The sender asks again meanwhile.

**Test.** `AbsentExchange.ANewLeaderRetiresOneThatItHasNeverHeard`. The seeds no longer give a rejected command again.

**Cost.** The command can take that much longer.
