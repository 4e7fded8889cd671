# After `accept-loss` the firm traded without lost fills and orders

**Found by** an outside test, and the storage seeds.

**How it showed.** Positions lacked the fills of the lost stretch, with only an alert. A gateway that had started in it was forgotten, so its resting bid of 9,000 was
charged to nobody, and another passed on a limit of 10,000. An eighth of the first storage seeds left such a login open.

**Cause.** An exchange discarded an event once its shard had confirmed it, and a shard closes only the logins in its books.

**Fix.** An exchange keeps each shard's last 65,536 confirmed events in memory, and sends them again to a shard that has gone back. If that is not enough, the
leader kills the firm in the entry that records the skip. The command waits until each exchange says that each shard is level, hands the leaders the logins that they
have forgotten, and kills the firm if it can't see all that done in 20 s.

A login's list can now come before the shard has asked for it. Taken at once, it would free a live seat, so the leader first seats, gives up and seals that incarnation.
Always killing the firm was simpler, but leaves the operator to find by hand what the exchanges still know.

**Test.** `AcceptedLoss.*`, `StorageSeeds.*`.

**Cost.** Some megabytes for each shard at each exchange, and one more copy of each event. After a skip, an order whose end was lost stays charged.
