# Prices for 60 machines

## The problem

With 60 gateways on machines of their own and the centre on five, `day` missed 99% of valid orders, mostly as `prices_stale`. Both relays sent every
change, 16 bytes each, every 0.6 ms, to all 76 subscribers, whatever their links could take. On one machine, taking in those batches cost the gateways half a core.

## The choice

A message now names two places in the feed, and has the latest price of all that changed between them. Anyone between those places can use it, whichever
relay brought them there. A publisher keeps only where each name last changed. That one rule replaced numbered streams, snapshots as a case of their own, the relay's
queue and the subscriber's sequence for each name. It also made the rest cheap: one relay streams while the others answer pings with what is lacking, and each
subscriber sets its own pace, at half its round trip.

`experiment_price_traffic` plays 500,000 ticks/s to one gateway on simulated time. Before, and after:

| Names | Round trip | Messages/s | kB/s | Age of the proof, ms | CPU, ms a second |
| --- | --- | --- | --- | --- | --- |
| 2,000 | 0.1 ms | 3,549; 1,798 | 14,863; 4,005 | 1.5; 1.5 | 6.2; 2.7 |
| 2,000 | 3 ms | 3,547; 949 | 14,852; 4,536 | 7.0; 7.0 | 6.1; 3.1 |
| 2,000 | 12 ms | 3,538; 364 | 14,817; 4,087 | 26.0; 27.2 | 5.2; 2.3 |
| 200 | 12 ms | 3,538; 364 | 8,153; 603 | 26.0; 27.2 | 2.9; 0.4 |

The short tick halves the bytes, and the single stream nearly halves bytes and messages. The pace saves messages, but bytes only where names repeat. A tick costs about 5 ns with cold caches, not the 1 ns hoped for.

| Other option | Outcome |
| --- | --- |
| A tick as a difference from the last price, in 4 bytes | Not built. A receiver may be anywhere in the stretch, so it has no price in common with the sender. |
| Following only two of many relays | Not built. The stream is spread already, and a relay that stands by costs 125 messages a second. |
| Counting all of the round trip for the pace | Not built. A gateway that is late for its own turn would ask for later prices. Only the time up to its last turn counts. |

## On separate machines

`day`, seed 9004, one run each, auditing an eighth of the accounts. The 60 gateways have two cores each. Each machine's tunnel is one thread, and is full at about
50,000 packets a second. Runs of the same kind differ by 50,000 or more, so small steps show nothing. Per million:

| Centre | Change | Denied | Of which `prices_stale` |
| --- | --- | --- | --- |
| 5 machines | Before | 998,000 | most |
| 5 | The new protocol, and nodes placed by their traffic | 972,000 | 774,000 |
| 14 | Before | 879,000 | 8,000 |
| 14 | The new protocol and placing | 829,000 | 12,000 |
| 14 | That, with `tick = "3ms"` | 506,000; 465,000 | 1,900; 1,100 |
| 14 | 3 ms, but both relays stream | 618,000 | 500 |
| 14 | 3 ms, but no pace | 619,000 | 400 |
| 14 | 3 ms, with Reno for BBR | 570,000 | 200 |
| 14 | 3 ms, with check threads that sleep | 419,000 | 700 |
| 14 | 3 ms, with `price_grace` at 8 or 25 ms | 734,000; 563,000 | 700; 400 |
| 14 | `tick = "5ms"` | 464,000 | 200 |
| 18 | 3 ms, with eight shards | 610,000 | 3,900 |
| 18 | 3 ms, with `loan_wait = "0s"` | 343,000 | 400 |
| 18 | That, with `blind_max` at 100 ms and `price_grace` at 40 | 163,000 | 0 |
| 18 | That, with 200 and 100 ms | 157,000 | 0 |

**The guess that prices were the root cause was wrong.** They were one of four loads that each fill a tunnel, and with a machine for each, the old relays kept up too.
The placing is the bench's own gain, and was not measured apart: before it, four leaders shared two machines, and a relay shared the feed's.

## What is next

What each node sent to other machines in a second, with the default settings and a centre of 14:

| Node | Packets | MB | Why |
| --- | --- | --- | --- |
| Exchange | 32,000 to 40,000 | 6 to 10 | It writes to every gateway every 1.2 ms, on any network. One shares the feed's machine. |
| Leader | 12,000 to 35,000 | 54 to 63 | Over a third of its updates' bytes are sheets, 1 MB/s to each gateway from all shards, and those go on after trading stops. Terms are a quarter. |
| Relay | 18,000 to 19,000 | 54 | |
| Keeper | 13,000 to 14,000 | 7 to 12 | It receives 55 MB. |

Nearly all denials there are `price_move`. With a tick of 3 ms, a gateway's prices were proved 10 ms old at the median. The shard's word was 23 ms old, and what it had settled 38 ms, or 50 at p90,
against a `blind_max` of 45. So a shard waits out nearly all of `price_grace` for some gateway, and fills, which took 25 ms, come later than that too. A shorter grace makes more blind spots, and a longer one
makes the word overdue. Gateways and exchanges should batch by their round trip, as relays now do, and sheets should go only to those who trade the account.

On five machines prices are still stale. The feed's link to a relay had a round trip of 145 ms there, and 300 kB queued. Relays ask the feed for no pace, since everyone
waits for them. Whether one would help was not tried, nor was a machine for the feed alone, which the audit's clocks don't allow.

## Failures

- Streaming from one relay made a gateway's proofs about 1 ms older between a slow feed's batches. Pings to the two relays now keep apart, which won that back.
- That showed in a test of a leader's loss, which allowed 8 refusals. With its start moved across the pings' phases, the old code gave 8 to 12, so the test now tries eight phases and allows 12.

## Four bytes, and fewer pings

On 78 machines a relay still sent 58 to 82 MB/s, in 14,000 to 20,000 writes a second. A subscriber judged its stream late by a fixed 6 ms, which on a slow link it always was. So it pinged both relays every 8 ms, and the spare relay's answers repeated the stream.

| Change | Its gain |
| --- | --- |
| A price in whole cents takes 4 bytes. That is 97% of the ticks of `day`. | 51 MB/s fell to 30 at `peak`, in single runs. On one machine every agent reads half as much. |
| The stream is late only once an answer could be newer, and the spare relay is otherwise asked every 60 ms | Not measured alone at full size. With the shorter tick, a relay sent 34 to 36 MB/s. |
| The pace grows by one and a half times a short queue, and not by half | In its trial, with a fixed pace of 3 to 6 ms, a gateway's round trip to its relay was 1.8 to 4.7 ms, against 5.8 to 10.5. |

At half the queue, the pace that a relay can keep up needed a standing queue of twice that pace. A relay has never queued prices itself, as a message is made from the tape when it is due. The queue was its machine's.

A tick has 13 bits of index, and a larger index turns a page for 4 bytes more. So two million names cost no more than before. By arithmetic, a bitmap of names would save a further fifth at a pace of 6 ms, and cost more than it saved at the pace of one machine.

The first version allowed for the way on quick links too, and so pinged up to 2 ms later there. A test of a stall in a slide then found prices stale. The allowance now begins at a round trip of about 1 ms.
