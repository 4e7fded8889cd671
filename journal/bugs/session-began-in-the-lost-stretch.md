# A FIX session that began in what was lost called a live order Rejected

**Found by** a review.

**How it showed.** After `accept-loss`, a flagged repeat of a resting order was told that it had never left. A session with a hole in the last keeper never opened.

**Cause.** Consent marked only the sessions of which a keeper still had a copy. And holes were given up only in records' journals.

**Fix.** Consent also marks a journal that has no entries, and a session that is new to its keepers begins at that mark. A session's journal is dropped up to
a hole, since it can be read from any entry on.

An adapter's books can't be treated so: part of them would pass for the whole.

**Test.** `Tenures.ASessionThatBeganInWhatIsLostLearnsOfTheLossToo`, `Tenures.ASessionGoesOnFromBeyondAHoleThatIsGivenUp`.

**Cost.** Once a cluster has accepted a loss, each new session is cautious for its first day. A lost ClOrdID that is sent again with no flag is still a new order:
no copy of the name is left, and refusing every unknown one would refuse every order.
