# An import that 0.5.0 took was refused

**Found by:** an import of 36,000 options with 21-character symbols. It was never released.

**Cause:** A stored contract grew from 64 bytes to 72, and the limits on one command and on all imports are in bytes.

**Fix:** Both limits grow by an eighth too, to 4.5 MiB and 36 MiB.

**Test:** `ManyStocks.AnImportThatReleaseFiveTookIsStillTaken`.
