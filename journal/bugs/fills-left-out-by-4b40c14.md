# Fills that the first release left out stayed out

**Found by.** A review.

**How it showed.** A fill that came before its account or instrument was imported was only kept in the journal by
release 4b40c14. After an upgrade the account went on trading without it.

**Cause.** That release had no held fills. Its checkpoints lack such a fill, so holding it on replay would give replicas
different books.

**Fix.** Every checkpoint does show that a fill is missing: its drop copies have more fill ids than its books have fills.
A leader of such books reads the version 1 entries, logs each fill that was left out, and writes one record,
`LeftOutHeld`, that stops those accounts until `revive`. It books nothing, as an operator may have put it right with the
import's positions, `correct`, a load or a repeat under a new id.

**Test.** `LeftOutFills.StopTheirAccountsOnceUntilEachIsRevived` and `AreSoughtFromACheckpointThatDoesNotSayButNotTwice`.

**Cost.** A new record, and a byte at the end of a checkpoint. An account that was put right is stopped too. Accounts
trade while the old entries are read. If those are in no archive, there is only an alert.
