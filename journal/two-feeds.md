# Two live feeds

## The problem

When the feed's machine was lost, or 50 ms slow, 98% of orders were refused until someone moved it. A second feed is not enough by itself. Every word of a shard, every report of a
gateway and every swing names a place in one life of one feed. After a change of life a gateway can't tell what has moved since its shard's word, so it refuses all orders until each shard has looked again and heard from every gateway.

## Options

| Option | Outcome |
| --- | --- |
| Relays switch to another life, as after a restart | Built, as it is the fallback. In the simulator, with no load, it refused 1 to 3 ms' worth of orders, and 8 ms' worth if a relay went too. The last row refuses none. |
| Each relay merges both feeds | Not built. Two relays would merge differently, so a place would no longer mean one set of prices. A late source would also make each price go to and fro. |
| Places are times on a shared clock | Not built. The step between two feeds' prices would be in no swing, so open orders would not be marked again for it. |
| Each gateway and ledger bridges the two lives | Not built. It puts a pass over all names, and a second rule for anchors, into 60 agents. |
| **The second feed goes on with the first one's line** | Chosen. Gateways changed in four lines, and get no more messages. |

## Taking over

The feed that stands by follows the relays like any subscriber, so it has the leader's tape and swings. A relay pings both feeds, and turns when the other's proof is 8 ms fresher for 2 ms. From then on it takes nothing from the first.
The second feed asks the other relay to turn too, and waits until its mirror has all that either holds. That place is the **fork**. Its own prices then go onto the mirrored tape as ordinary ticks, so the step between the two feeds is measured as any move is.
Each of the leader's 24 marks goes on, with the swing that it had plus the swing since the fork. Subscribers get only the names that differ.

No promise rests on the relays' agreeing. A place names its parent and the fork, so one that the first feed reached *after* the fork is covered by no word from the second, and has no known swing. A gateway that was there refuses for a round trip.
If each relay can hear only one feed, both lead, and subscribers follow the later term.

The first design ordered places by term alone. A gateway that still heard the first feed would then have taken a word from the second to cover every move to come.

## A late source

A feed whose vendor is 50 ms behind has fresh proofs. Three ways to see it were weighed, and only the last was built.

| Option | Fault |
| --- | --- |
| Time each price from one feed to the other | Prices come back to the same tick all the time, and two vendors need not print the same ones. |
| Compare the leader's prices with the standby's of 30 ms ago | It can't tell a lag of 200 ms from noise. |
| Time who is first to a new high or low, in 61 names | It needs a moving market. In a still one the lag costs nothing. |

## Disagreement

The standby tells each ledger its own figure for every name that is far from the leader's. The span of doubt takes that figure in, and is at least wide. It is kept apart from the figure's stays: as a stay it would have confirmed a jump as soon as the leader
came to it too, but an exchange's false print reaches both feeds.

## Figures

Local, on 16 cores of a busy machine, with `bench peak --seconds 8 --gateways 30 --rate 1000000 --accounts 6000 --shards 2 --seed 1`. Valid orders denied, of about 100,000 in each 100 ms, in two runs with clean audits:

| The leader is | In the 100 ms before | In the 100 ms of the turn |
| --- | --- | --- |
| 50 ms slow | 49; 10 | 50; 25 |
| cut off | 20; 28 | 28; 30 |
| killed, in the second run only | 43 | 495 |

Other programs shared the second run's cores, so its 495 may be theirs. It also denied 3,000 to 5,000 around each restart, when the bench's feed replays all ticks so far on the centre's cores.
Two more runs were void, as their ledgers stalled for seconds before any fault.
Two feeds take 0.24 cores, where one takes 0.10.

## Found by a tester

- A standby that had once confirmed a price, and then missed a fall, confirmed the step back to that price when it took over. Such a confirmation is now void.
- Rooms were valued for a changed dispute at most every 200 ms, so a second dispute waited that long. The rest now goes by the shard's size. Valuing only that name's holders would end it.

## On crowded hosts

The bench has had two feeds by default since 76 separate machines showed what one costs. But there the pair was at first **worse than one feed**. The lead changed about once a second, and one change in three or so refused
every order for 100 ms, as `unvouched`: the new feed had gone on from a place that some ledger had already passed. That was half of all that `peak` denied in one run, and two thirds in another.

A simulated rig showed the same. It stops each feed and relay, or only its packets, for 2 to 24 ms about 30 times a second, and for 20 to 100 ms once in a hundred. A break counts as 80 ms lost. Six seeds of 20 s:

| Each has the row above | Time without usable prices, per million | Breaks; takeovers |
| --- | --- | --- |
| One feed | 9,250 | |
| Two, with the waits that [distance](bugs/two-feeds-in-far-sites-take-turns.md) needs | 53,775 | 74; 299 |
| The feed waits up to 120 ms for a relay that it hears, and a relay that has turned stays for as long | 19,433 | 22; 295 |
| A relay counts as gone after 28 ms of silence, and not 10 (**chosen**) | 3,400 | 0; 279 |
| Turning at a lag of 14 ms, and not 8 | 3,175 | 0; 111 |

The first design took a break to cost one round trip, and so hurried. It costs a look by every shard and a report from every gateway, so waiting is nearly always cheaper.
The longer silence holds only for 1.5 s after a relay has missed a ping and come back, so on quiet hosts the loss of a feed with its relay still takes 15 ms.
The last row gains nothing that the seeds can show, and would make every real loss 6 ms longer. With stalls half as long, one feed lost 9,750 and the pair 358.

On one machine the second feed protects nothing, and takes 0.15 of the centre's cores. Two pairs of full-size runs of `shock` denied 160,438 and 108,491 per million with one feed, and 185,437 and 128,035 with two.
No takeover broke the line in them. The host stole more in both of the later runs (3.6 and 1.3 cores, against 0.4 and 0.9), so that is the most that it costs.

Not built: a standby that declines while the other relay is well served. It would save takeovers, but a relay that goes back makes its earlier pings false, and that needs a lease of its own.

## What is left

A takeover makes one pass over both tapes, which for two million instruments should add about 15 ms. That was not measured.
