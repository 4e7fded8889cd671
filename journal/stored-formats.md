# Changing stored formats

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

## Structs that many formats share

**Problem.** Two structs had run out of room. `DropEvent::replaces` held an amend's serial, a release's cause and asker, and a fill's generation,
earlier lots and two flags, in 46 bits. `Contract` had five free bits, and venues, currencies and markets each need some.
Copying the old structs, as for version 2, did not scale: a `Contract` lies in over 15 other stored structs, in shards' entries and checkpoints,
both kinds of exchange's books, their stored messages, and histories.

| Option | Verdict |
| --- | --- |
| Copy each struct that holds one | Hundreds of lines, and as many again at the next change. |
| New terms in a table beside the contracts | No old bytes change, but every revision, edition and run must carry both. |
| A union by kind in `DropEvent` | It stays at 64 bytes, but each meaning can still be read as another. |
| 72 bytes of bit fields | It needs 166 bits of the 160 that there are. |
| **`wire::take` is given a layout, which reads the few types that differ** | The structs around them need no copy. |

Only the last was built. It replaced two walkers of the same kind, the adapter's `take_stored` and the checkpoint's `OlderState`.
Its weak spot is a flat struct, which is copied whole: `Revised`, `Family` and `HeldFill` each need a line, and the compiler can't say so, as
Boost.PFR can't look into bit fields. So each is in bytes that release 0.5 wrote, in `tests/ledger/v5`, `tests/venue/v8` and `tests/upgrade`.

A `DropEvent` now has 80 bytes, and a `Contract` 72. A contract's eight new bytes were spare, and four now hold its [carry](interest-in-options.md). They could have waited for their first use, but then
no test would show that every reader copes with a longer one. A firm's table of contracts still has 24 bytes for each option.

`DropEvent::connection` still holds a closing mark, a role and a rebooking's parts. Old events already pass through one function, so that can change alone.

## The fields that are planned

None is added before the code that reads it. All fit the unreleased versions, and zero always means what release 0.5 did.

| Need | Where | In old data |
| --- | --- | --- |
| An order's venue | A 16-bit index plus one in `Order`, the ring, `records::Record`, `Lot` and a FIX ticket. `Dropped` has its exchange already. | The instrument's exchange |
| The venues that an instrument may use | 16 bits of `Contract::spare`, as the number of a set. There may be over 32 venues, so no mask. | Only its own |
| A contract's own collar and price step | A float in `Contract::spare`, and a `Price` after it | The setting, and the adapter's step |
| A fill's market, liquidity and commission | Last fields of `NamedEvent`, as they are only for the record | Unknown |
| Currencies | 8 bits of `Contract::spare`, and a last field of `Account`. Other cash is a new kind of record, and a new last part of the checkpoint. | The firm's |
| A day for each market | 8 bits of `Contract::spare`. `close_day` and `open_day` name it in `target`, and each market's state is in that last part. | One market |

A gateway's entries have since gained an order's venue and its place among the [legs of a spread](spreads.md).

## A test that measured a phase

The longer events failed `KeepersStayBoundedThroughManyLivesOfAGateway`, which compared a keeper's size after the twelfth life of a gateway with the
largest after the first four. Thirty lives showed a sawtooth from 107 to 421 KB that fell back twice, and no leak: the size falls at each checkpoint, and
those came a little less often than lives. The test now looks every 100 ms. Its peaks, for four lives each, are 472, 504 and 477 KB, under the same margin of 64 KiB.
