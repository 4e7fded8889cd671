# One operator could loosen what two had set

**Found by:** an outside test.

**How it showed:** A cap that two had raised until the close was made lasting by one. `close-day` and
`open-day` with the same date started the daily limits again. An approved collar reported a `quantity_max`
that was no longer in force. `0` with `--until` said that nothing had to change, and the term still bound.

**Cause:** "Loosens" looked only at the present moment. An approval was worked out again and never compared
with the proposal. A timed row cannot say that a term is absent.

**Fix:** Caps and terms are compared with each value that would hold before the command ends. Reopening a date
takes two. An approval whose target, end, rows or controls have changed is refused. So is a timed removal that
would leave the term in force, and a lift of close-only names the terms that still bind.

**Test:** `TwoOperators.OneAloneCannotMakeARaiseLastAndAnApprovalDoesWhatItShowed`,
`TwoOperators.OneAloneCannotHurryThroughTheDays`, `Decisions.ATermIsNotSaidToBeLiftedWhileItBinds`.

**Cost:** Undoing a mistaken close takes two people.
