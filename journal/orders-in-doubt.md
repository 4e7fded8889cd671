# Settling an order in doubt

## The problem

A client sends an order and the connection breaks. The order may be unread in a paused gateway's socket,
approved but unsaved, or already filled. Sending it elsewhere can trade it twice, and calling it refused can
hide a live order.

## Options

These were weighed by counter-example, and only the last was built.

| option | why not |
| --- | --- |
| Retry on another gateway, which looks for a duplicate | Finding no record proves nothing while the first gateway may wake up. Making it proof needs a network hop in every check. |
| Report a refusal after a timeout | The order leaves on the answer, so it can be live with no answer delivered. |
| Read only the dead gateway's journal | An order can reach an exchange before its record is saved. |
| Bind the id to one incarnation, and say "absent" only when that can no longer act | Chosen. The price is a wait of about one lease term, for the doubtful orders only. |

## The order of reading matters

"Absent" needs three facts: the shard has sealed the incarnation, every exchange has closed its login and not
listed the id, and the id is not in the journal. The journal must be read *after* the first two are known.
Otherwise an approval saved between the reading and the seal is in neither place: the reading was too early,
and the exchanges list only what lies beyond the saved end. `AnApprovalSavedJustBeforeTheSealIsNotMissed` pins
that.

Three smaller traps:

- A shard that never heard of an incarnation will never reclaim it, so a doubt would last for ever. A gateway
  therefore takes no client until every shard has leased to it.
- A living gateway that says "absent" must also refuse that id from then on, or a delayed copy could still be
  checked.
- A saved approval is not proof that the order was sent. So the outcome also gives what rests and what filled.

## A fate that changed

The first version could take an answer back, in two ways. Both came from reading what a *later* incarnation
salvages from the ring, which can be saved at any time: an absent order turned up as approved, and under the
stricter settings an approved one turned up as withdrawn. A fate now rests only on the sealed journal and
the exchanges' lists, which can't change.

That left the approval which is saved while it is still held, and whose gateway is lost before it can add
"released" or "withdrawn". Its client may have been told either. No protocol closes that gap: the gateway
must answer by a deadline, and can't know whether its last message arrived. Weighed by counter-example:

| call it | why not |
| --- | --- |
| approved, as before | A paused gateway wakes and refuses the order that an inquiry has just called approved. |
| denied | Under `saved` the answer is the acknowledgement, so an acknowledged approval would be denied. |
| denied, and acknowledge only once the release is saved | Sound, but `saved` would no longer mean acknowledged, and the acknowledgement would take two syncs. |
| `unsent`, unless an exchange got it | Chosen. It is true whichever answer was given. |

It needed no new record. An entry's header already says up to which serial the journal is complete, and the
exchanges list every order beyond that. The header now stops below the oldest approval that is still held.

## A replacement that FIX forgot

After a rollback of its disk, a FIX gateway looked up only the ids that it still knew. Nothing rested under
those, so it reported Canceled while the replacement was live. A look-up now follows an order's amends. The
journal names what each amend replaces, but the lost machine's last amends are known only to an exchange, so
its list names that too. Matching them by account, instrument and side instead would have given one order
another's fills.

## How it is checked

`test_binary_live` and `test_fix_live` send orders that each fill one lot, and kill, wipe, pause or cut the
gateway in mid-stream. The ledger's position must then equal the number of orders that the client was told are
live, and no order that it was told is denied or lost may have traded.

One such run failed because `Client::wait_until_connected` returned at the first login, so the first orders
went to the second choice of gateway and the fault missed the flow. It now waits for the preferred one.
