"""Sets a cluster up, breaks it, operates it and watches it, all through its public commands."""
