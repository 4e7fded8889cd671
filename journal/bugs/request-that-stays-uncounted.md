# A request that stays uncounted

**Open, and not traced.** It has no test yet.

**Seen.** After an adapter and a gateway are lost together, the successor waits for one more name than the venue ever gives, although that venue resends everything. The gateway's budgets stay held until `venue end lost-requests`.
[The count](../counting-lost-requests.md) settles each doubt upwards, so this errs on the safe side.

At c2b61ef4 it failed 2 of the 200 seeds that the tests play. At 1deb7561 those pass **with no fix made**, as other changes have moved them. Seeds 5000001151, 5000001722 and 5000002027 fail there instead.
So any change to the core may make `simulation_adapter_seeds` fail until this is mended.
