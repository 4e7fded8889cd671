# A proposal was carried out with another meaning

**Found by** an outside test.

**How it showed.** A cap until the close, approved after it, held all the next day. A locate counted in a split's new shares, and a correction went to a symbol's next holder.

**Cause.** An approval compared only the command, which names no day and no size of share. A change of the books compared only its CHECK lines.

**Fix.** The console notes what the words rest on, and refuses the approval if that differs. For a `revive`, that is the number of held fills.

**Test.** `Console.AProposalDoesNotOutliveItsDayOrItsNames`.

**Cost.** A locate or a correction that waits through a load must be proposed again.
