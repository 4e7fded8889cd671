# A cluster's picked ports were among the ephemeral ones

**Found by** full-size benches on machines whose ephemeral ports begin at 16,384. About one start in four failed with "Address already in use".

**Cause.** With no `base_port`, a cluster picks a range below 32,768, where Linux usually begins them. Its own outgoing connections took a port before the node that was to listen there had started.

**Fix.** It reads the kernel's range, and picks below that.

**Test.** `Ports.APickedRangeLiesBelowTheEphemeralOnes`.
