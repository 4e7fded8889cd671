# A failed read was taken for damage, or for nothing

**Found by:** an outside test; the checkpoint and the packs, a review.

**How it showed:** Two seconds of EIO on a shared disk made all three keepers delete intact segments. At a
start, it brought up the founding books. It also hid a pack until a restart, made an archiver report entries
as lost, and meant "no checkpoint".

**Cause:** A disk job had one kind of error, and its users went on as if the bytes were gone. That is safe for
one copy of three, but one fault can reach all three.

**Fix:** A job says whether its file is absent. Any other failure is repeated (`journal::Rereader`). A running
keeper sets the entries aside for a second, in which a peer may supply them, and keeps their segment. A
starting one passes over a file only after 5 s, and only if every peer has loaded. An archiver gives no
answer, so the reader asks again.

**Test:** `DiskErrors.*` fails each kind of operation in turn on all keepers;
`Checkpointed.AFailedReadIsRepeated`; `Archiving.NoFailureOfTheArchiversDiskLosesAnEntry` and
`AFailedReadIsNotReportedAsALoss`.

**Cost:** A bad sector under a pack's contents keeps that archiver from starting until the pack is restored or
moved. One under the only copy of an unsaved entry holds up that journal's takeover until the keeper is
replaced.
