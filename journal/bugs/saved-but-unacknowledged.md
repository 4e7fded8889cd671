# An approval that its incarnation had saved was never acknowledged

**Found by** a review of the audit, and then the simulator.

**How it showed.** A gateway was paused, and woke to the keepers' word that its records were saved and the ledger's that it had been
given up. Its caller got `on_restart` with no acknowledgement, and had to look up orders that were safe. The audit passed that.

**Cause.** The check acknowledged nothing once the incarnation had changed, so as [not to acknowledge too much](acknowledged-but-absent.md).
The audit's `unacknowledged` excused every approval of an ended incarnation, and also took the next one's acknowledgement for it.

**Fix.** The agent notes how far an incarnation had saved as it ends, and the check acknowledges that before `on_restart`. The audit
reads the same serial from a trace, excuses only later approvals, and counts no acknowledgement of another incarnation.

**Test.** `Requests.WhatAnIncarnationSavedIsAcknowledgedThoughItEndsBeforeThePoll`, `Rule.ARestartExcusesOnlyWhatTheIncarnationHadNotSaved`
and `Rule.TheNextIncarnationsAcknowledgementIsNoSubstitute`. The planted bug `forgotten_acknowledgement` is the old code, and
`LastAcknowledgement.*` catches it by the audit, as a few seeds in a thousand do.

**Cost.** Histories have a new trace, `incarnation_ended`. In one without it, no restart is an excuse.
