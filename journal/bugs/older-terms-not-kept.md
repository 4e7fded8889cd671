# The ledger went beyond terms that a cut-off gateway still used

**Found by** writing down the proof of the gateway's guard. The last three cases then failed the audit in a scenario. In a small firm, the slack that is lent hides the first.

**How it showed** A gateway that could not hear the ledger went on approving after a crash had taken the account beyond its room. There were four ways.

| The ledger | So |
| --- | --- |
| counted fills as listed once their sheet was sent | others could fill any amount that the gateway's own sheet lacked. |
| paid any debt that fitted the room | growth that was allowed for once was spent again on the next name. |
| let a new leader grant 23% of what was left | that could be several times all that the last leader's terms allowed for. |
| put a lower limit in force if the budgets fitted it | a withdrawal took the allowance that the gateway still counted on. |

**Cause** Only a grant of money, under one leader, was held to the older terms.

**Fix** `Pledges` keeps the terms that are not confirmed away, less the fills that their sheets lack. Grants, loans, paid debts and new limits must all fit them. A new leader takes
the last one's terms to allow for just what is out.

**Test** `OldTerms` and `Pledges`.

**Cost** Each of these can take one more round trip, and while a gateway is cut off, until its lease has ended.
