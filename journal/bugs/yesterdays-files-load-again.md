# Last night's statement loaded again for the next day

**Found by** an outside test.

**How it showed.** The clearer's delivery failed, and the nightly job loaded the old folder with the new date. It wiped out the day's fills with no
check, and the account then spent 169% of its equity.

**Cause.** Files may be dated with the day that they start or with the one before, or not at all, so the same ones fit on two nights. No equity
jumps, as the cash goes back with the positions.

**Fix.** A load's command keeps a digest of the stated positions, beside that of the files. A load needs confirming if it changes the books with the
files of the last loaded night, or changes positions to just that night's.

**Test.** `Night.LastNightsFilesNeedConfirmingForTheNextDayToo`.

**Cost.** A script that loads the same files each night on purpose must add `--confirm`. Of an earlier release's load, only the files' digest can be known.
