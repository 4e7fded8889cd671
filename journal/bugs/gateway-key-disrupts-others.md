# A stolen gateway's key can stop the keepers, empty etcd and forge FIX sessions (open)

**Found by** a review. It was read, and not run.

**How it shows.** [Keys](../../docs/keys.md#what-a-stolen-gateways-key-can-still-do) lists what the key allows until it is revoked.

**Cause.** Keepers take a gateway's word that an entry of its journal was saved. Every key file has the login of etcd's own members. Keepers can't tell where a FIX client has logged on.

**Fix.** None has been built. These are the options:

| Harm | Option | What stands in its way |
| --- | --- | --- |
| Stopping the keepers | Ignore gateways as witnesses. | A gateway may be the only witness of a real loss, which would then pass in silence. |
| | Keepers sign what they have saved, and a witness shows that. | It needs a new message, and keys inside the keeper's pure core. |
| Emptying etcd | Give each holder a login that may write only its own entry. | Members found an empty store after each loss of quorum, and must then set up its users before it takes any other client. |
| FIX sessions | List each session's stand-ins. | Every client that fails over would have to be listed first. |

**Test.** `ClusterTest.AGatewaysKeyFileLacksTheLoginOfEtcdsMembers`, which is expected to fail.

**Cost.** Trading can be disrupted until the key is revoked and the secret changed.
