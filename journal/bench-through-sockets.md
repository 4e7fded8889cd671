# A bench through sockets

## The problem

The bench linked each gateway into its player, and its exchanges were simulated. Most firms use FIX at both ends, and that path was timed only by a program that sent one kind of order, closed loop, with no audit.
So nobody saw that it was a hundred times slower than its floor under an open load.

## Who records a check

The audit needs each check's instant, token and charge. No client gets the instant, and a FIX client gets neither of the others.

| option | |
| --- | --- |
| Private fields in the answers | They would time a longer message than users get. |
| Read the checks from the journals | A lost approval, which the audit is there to find, would be in neither record. |
| **A witness in the gateway** | It writes the player's usual log, between the library and the ways in. |

A witness alone would miss all that goes wrong outside it. So each client notes what it sent and heard, and the driver compares the two afterwards. A check takes its client's times, and a disagreement is a violation.

## Who records a trade

A venue knows ClOrdIDs and ExecIDs, and the audit tokens and fill ids. The adapter could write the history, but a fill that it lost would then never have happened. So the venue keeps its own,
and only the translation comes from the adapter's names in the shards' journals. What has no name stays in the history, as a fill that was never booked or an order that nobody approved.
That found [a held fill](bugs/fill-at-a-collar-of-zero.md) in the first run with faults.

An order that a gateway or an adapter rejects is in no venue's history, and would count as open for ever. It ends when its gateway hears of that, but only if no venue ever saw it.

## The client and the venue

They are threads of the driver, so that their notes outlive every fault with no file between. They use the product's codec but not its session layer, whose mistakes would then be made at both ends.
A resend writes each message again from a few bytes, as 500,000 orders/s would need 300 MB of text each second.
