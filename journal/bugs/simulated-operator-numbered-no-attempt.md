# The simulated operator did not number its attempts

**Found by** seed 32000940, one of 20,000 new ones.

**How it showed.** A withdrawal of 171.69 was rejected, and the account's cash was that much short.

**Cause.** Its account was imported while the rejection waited for slow disks, and a later copy of the request passed. Shards [prevent that](rejected-command-is-carried-out.md) by the number that all copies share.
The real commands give one, but the simulator's operator gave none. So no seed had tried that guard.

**Fix.** It numbers its attempts. A rejection now shows in a seed's log, and the night's check gives both figures.

**Test.** `Seed.NoCopyOfARejectedCommandIsCarriedOut`.

**Cost.** None. The product is unchanged.
