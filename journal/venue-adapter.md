# An adapter to a real venue

## The problem

Nothing that shipped could trade on a real exchange. A firm was told to replace an exchange node, given a table of
sixteen duties and a header that wasn't installed. The simulator finds those duties easy because it is the venue: a cancel
takes effect as it is read. An adapter must do them with answers that come later, twice, out of order or never.

## One book or two

| option | cost |
| --- | --- |
| A second implementation | About 600 lines of logins, lists and mass cancels again, without the seeded simulations that test the first. |
| The simulator's classes, with the fate of an order left to a subclass | A few virtual calls for each order. |

We took the second. The simulator's way of surviving a kill also carries over: store each input and replay them. The adapter
adds a sync before anything leaves, one for each turn of its loop. Without it a power cut could forget an order that the venue
has, or give a fill's number out twice, and the ledger would drop the second as a repeat.

## Resending

FIX would have us resend an order that the venue missed. By then its approval may have expired, or a kill may have come. So the
adapter resends nothing, and asks for the status of what went unanswered. That leaves it with only two numbers for each session,
which live in the same file as the books, so neither can be ahead of the other.

| outgoing numbers | syncs |
| --- | --- |
| Store each before it is used | two for each order: its books, and then its number |
| Set 256 aside, and fill the gap after a crash | one, unless a single turn sends over 128 messages |

A status request that follows the Logon at once can itself be covered by our gap fill, and is then never read. So the session
counts as in step only after a TestRequest of its own has been answered.

## A dead gateway's amend

The ledger frees all of a dead gateway's budget that the list of its orders doesn't account for. An amend that the venue has yet
to answer may make an order larger after that. The list could carry the larger terms and be corrected later, but the drop copy has
no event for a correction. The adapter holds the list back instead. That keeps a dead gateway's budget for as long as the
venue is away, and only if it died with an amend in the air.

## What went wrong

- The first check for an old copy of the books compared a ledger's position with the drop copy's present length. In the test, the
  venue's resend refilled the stream before any ledger had spoken, and the check passed. It now uses the length at the start, and
  leaves a mark so that a second start fails too.
- The gateway's session layer counts a message with a stale SendingTime and rejects it. For an adapter that had been paused for two
  minutes, that would have lost every fill in its socket. As the initiator it hangs up without counting, and gets them again.

## Not known

No real venue has been tried, and no rate or delay has been measured.
