# An ended gateway's spread counts leg by leg

**Open.** An account that one resting call spread filled by 26% was at 126% after its gateway restarted, and was stopped until the spread ended.

The ledger keeps an ended gateway's orders as sums by instrument and side, so it can't tell which lots are legs of one spread. Sums can't be netted,
since two spreads may each be cancelled alone. The legs prove no deficit, so nothing is cancelled and no alert is raised.

The fix is to keep each adopted spread in the books, by its first leg's token, and to value it as the proof of a deficit already does.
That needs each leg's place in the exchange's list of a closed login, and a new part of the checkpoint.
