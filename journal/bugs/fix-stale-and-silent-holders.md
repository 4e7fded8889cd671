# A stale FIX holder denied a traded order, and a successor said nothing of void ones

**Found by** reading.

**How it showed.** A client with a connection to both holders of its session could repeat, with no flag, an order that had traded through the new one. The old one said Rejected.
A client that reset its numbers after a crash kept a Pending New for an order that never left. And nobody held a removed client's journal, so it kept the keepers' segments for good.

**Cause.** Only replies about flagged or unknown orders waited for proof that the session was still held, but any answer gives the state of a ClOrdID. A successor knew from
which number its journal lacked requests, and used that only to ask for them. Sessions were found by the names in the clients file.

**Fix.** An answer is sent at once only within a lease term of a record that got saved, as a takeover needs 1.5 terms of silence. Otherwise it waits for its own save.
A client that skips or resets past lacking requests gets a News that gives their first number. No rule can name them: only the client has their ClOrdIDs.
A gateway lists the keepers' sessions, holds those of removed clients too, and drops each once it remembers nothing.

**Test.** `FixTakeover.NorDoesItGiveTheStateOfANewClOrdIdOnceItMayHaveBeenTakenOver`, `AClientThatResetsIsToldWhichRequestsAreVoid`, `SoIsOneThatFillsTheGap`
and `ARemovedClientsJournalIsDroppedOnceItsOrdersAreForgotten`.

**Cost.** A connected session appends a few bytes twice in a lease term. Two processes that run as one gateway needed [a wait of their own](two-processes-of-one-gateway.md).
