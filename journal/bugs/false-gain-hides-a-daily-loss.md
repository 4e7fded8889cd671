# A false gain hid a real daily loss

**Found by** an outside test, on real processes.

**How it showed.** With 5,000 lost on one stock and a limit of 3,000, an account traded on while another holding printed 150 for 100.

**Cause.** A holding in doubt counted at the better end of its doubt.

**Fix.** Lots that a run from before the step saw count at the figure that the step left. Others may have been bought after a real rise, and would show a false loss there, so they stay at the better end.

**Test.** `Client.AFalseGainHidesNoDailyLoss`.

**Cost.** A real gain offsets no loss until it is confirmed or has lasted. If the account is run during the print, its gain still hides the loss.
