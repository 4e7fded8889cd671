# A double click on Approve also approved the next proposal

**Found by** an outside test.

**How it showed.** Two clicks 200 ms apart settled two proposals.

**Cause.** When a proposal went, the next took its place under the pointer.

**Fix.** The proposals' buttons are disabled for 1.5 s after a click, and whenever a listed proposal moves or goes.

**Test.** `Console.ADoubleClickApprovesOneProposal`.

**Cost.** An operator waits 1.5 s between approvals.
