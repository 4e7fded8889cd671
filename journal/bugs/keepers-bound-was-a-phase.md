# The test of the keepers' bound measured a phase

**How it showed.** `KeepersStayBoundedThroughManyLivesOfAGateway` passed or failed with unrelated changes to the core. It compared a keeper's peak size in lives 5 to 12 with that in lives 1 to 4, within 64 KiB.

**Cause.** The test was wrong. A standby saves a checkpoint about once in each life of the gateway, but not exactly, so the two beat. Over 100 lives, the entries that shard 0 kept at the end of a life rose from about 90 to about 800 and fell back,
after 11, 11, 14 and 22 lives, and then not within 42. The peak of the shards' log in a life was 274 to 436 KiB, and that of the other log 72 to 126. Four lives saw a part of that wave, and any change to a record's size moved it.
The test's other check, that nine tenths of the journal were dropped, passed by as little: 774 of 8,735 entries were kept after life 11.

One thing does grow: about 175 bytes for each gateway's life, probably as a keeper remembers every ended journal's state. A million lives would take 175 MB.

**Fix.** The test states the bound. After each life, all up to the older standby's saved checkpoint is dropped, no file is seen in a third life, and none is over two segments long. The last six lives write at most a tenth more than the first six.

A floor at rest was tried first. There is none: idle shards still write, and a keeper had 379 KB after a minute.

**Test.** Each of these faults was put in, and failed it within four lives.

| Fault | Check |
| --- | --- |
| A shard is trimmed only to nine tenths of its checkpoint. | The entries dropped |
| Ended gateways' journals are not trimmed. | A file's age |
| Shard 1 is never trimmed. | A file's age |
| Checkpoints are saved a quarter as often. | A file's age |
| One segment is never deleted. | A file's age |
