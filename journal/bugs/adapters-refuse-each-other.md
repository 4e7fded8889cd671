# Two adapters refused each other for their venue files

**Found by** a review, on the real programs.

**How it showed.** In any cluster with two adapters, each logged every second that the other "is set up otherwise". Neither saw the other at work, so `retire-exchange` held every remembered trade that had been left to the retired one, and not only those of its last 2 s.

**Cause.** An adapter states its venue file's checksum, so that `status` can show an edit. Peers compare every term that is not marked, and these two were not.

**Fix.** Peers no longer compare them.

**Test.** `PendingChanges.IncludeAnEditedVenueFile`.

**Cost.** None.
