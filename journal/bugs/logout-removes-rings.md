# A logout could empty the rings

**Found by:** a review.

**How it showed:** systemd-logind removes an ordinary user's files from `/dev/shm` when their last session ends. A
gateway that crashed after that lost its unsaved approvals, as in a power cut.

**Cause:** The default ring folder was always in `/dev/shm`.

**Fix:** Where systemd runs, and the user is no system user and doesn't linger, the default is a folder in the data
folder. It is named after the boot, since a mapped file on a disk is torn by a power cut. A folder that exists stays in
use. `/run/user` goes at logout too, and `/tmp` is emptied by age.

**Test:** `RingPlace.*`.

**Cost:** For such a user, a check can wait for the disk's write-back. `loginctl enable-linger` avoids that.
