# A client that came as a new incarnation began had no answer

**Found by** an outside test.

**How it showed.** It logged in just after a cut had healed. Its connection was closed with its first order unanswered. The client that had
been connected all along heard nothing of its cancels, although they were carried out.

**Cause.** Until the new incarnation had every lease, a login got a dead connection, which was dismissed some milliseconds later. And a
restart forgot who waited for a cancel's answer.

**Fix.** Such a login waits up to 0.5 s. The switchboard asks again for each unanswered cancel, and the old connection is dismissed only after
the answers, or after 1 s. `Client` repeats its cancels elsewhere too, and passes on one answer.

Two more ways to lose a connection went with it. Only 32 broken ones were kept, so a network that broke more lost the others' reports: all are now
kept for a minute. And `Client` answered a greeting only in its next poll, which at one a second came too late.

**Test.** `Logins.*`, `Switchboards.ACancelIsAnsweredThoughItsIncarnationEnds`, `Binary.ACancelThatOutlivesItsIncarnationHasOneAnswer` and
`Binary.AClientThatPollsSeldomAnswersTheGreetingInThePollThatReadsIt`.

**Cost.** A login to a gateway that has been given up takes 0.5 s, during which the gateway spins. A client with cancels under way may trade again up to 1 s later.
