# A FIX session that began in what was lost called a live order Rejected

**Found by** a review.

**How it showed.** After `accept-loss`, a flagged repeat of a resting order was told that it had never left. A session with a hole in the last keeper never opened.

**Cause.** Consent marked only the sessions of which a keeper still had a copy. And holes were given up only in records' journals.

**Fix.** Consent also marks a journal that has no entries, and a session that is new to its keepers begins at that mark. A session's journal is dropped up to
a hole, since it can be read from any entry on.

A lost ClOrdID that came again with no flag was still a new order, and refusing every unknown one would refuse every order. So a gateway now notes the ClOrdIDs that it checks beside its ring,
each with the session's last ExecID. A session that follows a loss turns away those that are later than its journal, for a day.

An adapter's books can't be treated so: part of them would pass for the whole.

**Test.** `Tenures.ASessionThatBeganInWhatIsLostLearnsOfTheLossToo`, `Tenures.ASessionGoesOnFromBeyondAHoleThatIsGivenUp`, `FixLoss.AClOrdIdThatTheJournalHasLostDoesNotTradeAgain`.

**Cost.** Once a cluster has accepted a loss, each new session is cautious for its first day. The notes take 2 MiB. They have only a gateway's last 65,536 ClOrdIDs,
and go with its ring, so another that is lost and sent again with no flag is still a new order.
