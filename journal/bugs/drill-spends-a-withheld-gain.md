# A drill asked for room that no run had given

**Found by** a run of new seeds.

**How it showed.** Seed 31010001 failed as `denies_too_much`: a sale that needed 3,315 was refused, where the drill reckoned with 3,900.

**Cause.** Of that, 786 was what fills had gained since the account's last run. Such a gain is no room until a run has seen it, and in this seed none ended in time. The refusal was right.

**Fix.** The drill takes the withheld gain off the run's room, if the account has fills that no run has seen. Its other bound, which it works out by itself from true prices, is unchanged.

**Test.** That seed.

**Cost.** The drill takes the ledger's word for that gain, so it can't see a ledger that withholds too much from an account with new fills.
