# A stolen gateway's key could stop the keepers and empty etcd, and can forge FIX sessions (partly open)

**Found by** a review. It was read, and not run.

**How it shows.** [Keys](../../docs/keys.md#what-a-stolen-gateways-key-can-still-do) lists what the key allows until it is revoked.

**Cause.** Keepers took a gateway's word that an entry of its journal was saved. Every key file had the login of etcd's own members. Keepers can't tell where a FIX client has logged on.

**Fix.**

| Harm | Option | Verdict |
| --- | --- | --- |
| Stopping the keepers | Ignore gateways as witnesses. | A gateway may be the only witness of a real loss, which would then pass in silence. |
| | Keepers sign what they have saved, and a witness shows that. | It would close the rest, but needs keys inside the keeper's pure core, and old rings have no signature. |
| | One gateway's late word stops only its own journals. | Built. Disks are lost across a restart, so a keeper's first minute is as before, and so is the word of two. |
| | A keeper that restarts with its disk takes over the age of a peer that has run on. | Built. That peer would itself know of a loss. What is left is a start of all, where a true claim and a false one are the same message. |
| Emptying etcd | etcd's own users and roles. | Members found an empty store after each loss of quorum, and would take any client until those are set up. |
| | Gateways get logins that etcd does not trust, and each member's process passes their requests on. | Built. It passes reads, and writes of the gateway's own entry. |
| FIX sessions | Proof of the client's Logon. | Every gateway has the clients' secrets, and a FIX client signs nothing. |
| | List each session's stand-ins. | A thief on a listed machine sends just what a true stand-in does. With an empty list there is no failover. |

**Test.** `FalseWitness.StopsOnlyItselfUntilASecondAgrees`, `FalseWitness.StopsNoKeepersThatHaveJustStarted` and `Etcd.AGatewaysKeyReadsAndWritesOnlyItsOwnEntry`. `FalseWitness.StopsNoKeepersThatHaveAllJustStarted`, `LateWitness.*` and
`Tenures.AGatewayThatNoClientHasComeToForgesNoSilentSession` are expected to fail.

**Cost.** Each etcd member has one more port. After a real loss that only one late gateway knows of, the others trade on beside the alert.
