# Changing a shard's stored formats

Records and checkpoints were the bytes of the structs that the ledger works with, so any change to one of
those would have made a released cluster's data unreadable.

| Option | Why not |
| --- | --- |
| Tagged fields, as in Protocol Buffers | Version 1 would still need a reader, and each record would pay for it. |
| Rewrite the journals at an upgrade | Three copies, of any size, that must stay equal through a crash. |
| Keep the old layout as structs of its own, and convert when reading | Chosen. |

The old structs name no type of today's. Each entry begins with its version, so a journal may hold both.
`tests/ledger/v1` and `v2` each have an entry and a checkpoint that the released code wrote. Version 2 differs from today's in few
structs, so only those are copied.

The meaning of an old record is frozen too. Version 1 left out a fill in an unknown instrument, which is now
held. Holding it on replay would give a replica that replays other books than one that starts from a
checkpoint, so a converted record says that it holds nothing. `headroom export fills` lists such fills.
