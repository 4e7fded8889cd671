# Revoking `viewer` kept etcd from starting

**Found by** a review.

**How it showed.** A machine with a gateway and a member of etcd has the key `viewer` for that member. Once it was revoked, the member would end at its next start, saying that a gateway's key can't run etcd.

**Cause.** The member took the machine's best key, and any key is better than a revoked one. But it needs only the login to etcd, which no revocation touches.

**Fix.** It takes any key of the present secret that is not a gateway's.

**Test.** `ClusterTest.AKeyComesWithTheRevocationsAndNoneOfThemStopsEtcd`.

**Cost.** None.
