# An amend that the venue showed without its ClOrdID was not accepted

**Found by** a review.

**How it showed.** A Replaced was lost, and each status had the new terms under an earlier ClOrdID: the amend stayed pending until the order ended. Or a drop copy with no ClOrdIDs
brought the last fill ahead of the Replaced: the client heard that its amend was rejected, though the order had filled on the new terms.

**Cause.** Only a report under the amend's own name could accept it. A fill's event has no limit, and the order had ended before its state was read.

**Fix.** The third answer accepts the amend if it has its terms. With terms that are neither, it keeps whichever cover them, the former first. It is then not known by which name the venue has the order, so
its cancels go under both.
A last fill is preceded by an event with the order's total and limit, which accepts an amend that has those. So does a nameless last fill beyond the former limit.

**Test.** `Matrices.AnswersWithNewTermsUnderTheFirstNameAcceptAnAmendInTheEnd`, `Matrices.AnswersWithNeitherTermsKeepThoseThatCoverThem`,
`Matrices.AnOrderWhoseNameIsInDoubtIsCancelledUnderBoth`, `Matrices.ANamelessLastFillAcceptsAnAmendThatItShows`.

**Cost.** One more stored event for each order that fills. A last fill with neither ClOrdID nor Price, which both terms allow, still rejects the amend as too late.
