# `status` and `restart` missed some pending changes

**Found by** a review.

**How it showed.** By reading. An edited venue file was not listed, nor was a gateway that had left new keepers out. `restart` went ahead when no node answered whether it would take the file.

**Cause.** Nodes reported only the cluster file, and silence counted as consent.

**Fix.** Adapters report checksums of the venue file and `listings.csv`, and a gateway with no etcd the keepers that it uses. `restart` touches nothing while nodes run and none answers.

**Test.** `PendingChanges.IncludeAnEditedVenueFile`. The other two have none.

**Cost.** A machine with a different copy of a venue file lists its adapter as to be restarted.
