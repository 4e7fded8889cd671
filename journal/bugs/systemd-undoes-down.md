# systemd restarted what `down` had stopped

**Found by:** a review.

**How it showed:** Nodes came back 200 ms after `headroom down`, so the documented backup would copy a running
cluster.

**Cause:** The unit had `Restart=always`.

**Fix:** It restarts a node only after a failure. The backup's steps check with `status`, for a node that had
to be killed.

**Test:** `packaging` reads the unit. No test runs systemd.

**Cost:** A node that gets a SIGTERM from elsewhere stays down too.
