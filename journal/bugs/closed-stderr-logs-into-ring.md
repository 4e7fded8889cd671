# With standard error closed, the library logged into its own ring

**Found by** an outside test.

**How it showed.** One line of the log overwrote the ring's header.

**Cause.** The ring's file was given the lowest free descriptor.

**Fix.** A gateway puts /dev/null in the place of any closed standard stream before it opens a file.

**Test.** `Embedding.AForkedChildIsRefusedAndNoFileTakesThePlaceOfAClosedStream`.

**Cost.** None.
