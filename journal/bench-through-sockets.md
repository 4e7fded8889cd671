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

Alone against each other, with a million orders on a busy machine, the client takes 2.4 us of CPU for each and the venue 4.9 to 5.1 us, the kernel's part included. So four of each carry 500,000 orders/s.

## The first run

One run each of 6 s of `peak`, with one gateway at 33,000 orders/s, on 32 quiet cores. The gateway and the adapter were still being rebuilt.

| p50; p99, in us | echo | answer | to the venue |
| --- | --- | --- | --- |
| binary, simulated exchange | 15; 32 | 20; 59 | 655; 1,303 |
| FIX at both ends | 17; 39 | 39; 1,434 | 4,112; 16,515 |
| the same with TLS | 23; 52 | 61; 1,876 | 4,227; 12,190 |

No run with 125,000 orders/s or more for each adapter had ended after 55 s. The plan then gave an adapter one core and a gateway two, though each has one more thread for its journal. Spare cores now go to those.
What that gains was not measured alone.
