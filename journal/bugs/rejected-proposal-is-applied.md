# A proposal was reported as rejected, and its money was deposited

**Found by** an outside test.

**How it showed.** An approval was waiting for a stalled ledger when the proposer rejected it. She got 200, and the 1,000,000 arrived.

**Cause.** A proposal stayed rejectable until its approval had returned.

**Fix.** An approval marks the proposal first. It can be rejected again only if that approval is known to have changed nothing. A proposal whose login
has been ended can no longer be approved either.

**Test.** `Proposals.OneIsRejectedOnlyIfNoApprovalCanHaveReachedTheLedger`, `Console.RaisingALimitTakesTwoLoginsAndAKillTakesOne`.

**Cost.** `/reject` has a new status, 409.
