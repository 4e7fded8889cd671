# One node with a core for each shard

**This is a design. Only its first steps are built:** the [beat](leader-turns.md), and `PriceTurn` and `Bulletins`, which part what a shard works out from what it sends.

A leader is one thread, and it is still full on a wild day. More shards would give it room, but each is a process that follows prices and talks to every gateway.
The aim is that eight shards cost the agents no more than three, and the ledgers at most 1.3 times the CPU. Before the beat they took 2.5 times.

## What grows with the shards

One shard with a third or an eighth of a firm's accounts, multiplied by three or eight. It had 60 gateways on simulated time, and 0.6 of its leader's real CPU time
[was charged to its clock](../experiments/leader_pays.patch). These are single runs of 2 s, on seed 7305 and a crowded machine, with no sockets, TLS or standbys.

| In cores | `peak`: three; eight | `day`: three; eight | Why it grows |
| --- | --- | --- | --- |
| Levelling | 0.36; 0.48 | 0.57; 1.28 | Each shard has a third of a core for it, and on `day` uses much of that. |
| Reports | 0.33; 0.40 | 0.51; 0.72 | Each gateway reports to each shard, mostly just to confirm. |
| Writing and sending | 0.27; 0.32 | 0.30; 0.48 | An update and a word for each gateway and beat |
| Prices and the rest of a round | 0.27; 0.56 | 0.27; 0.80 | The same work in every shard |
| Looks, their reviews and fills | 0.45; 0.48 | 0.99; 1.20 | It hardly does. |
| All | 1.75; 2.46 | 2.72; 4.78 | **1.4 and 1.8 times** |
| Messages to gateways, thousands a second | 145; 350 | 139; 451 | |
| Terms sent, millions a second | 0.31; 0.33 | 1.1; 1.3 | |
| A turn's p99, in ms | 0.7; 0.3 | 2.9; 0.9 | |

So eight shards give the short turns that are wanted. What is sent about accounts grows little, and the messages that carry it grow threefold.
Through shared memory an agent hardly notices their number. Between machines each is a packet, and a leader spent 0.15 of its core in `send`.

Without the growth of the first four rows, eight shards would take about 1.15 times what three do on `day`. Levelling is a third of all the growth, and needs no threads:
its share should be the node's, and not each shard's.

## The design

```
                 +-- front: sockets, TLS, leases, prices, the beat --+
 gateways <----> |  one report in, one bulletin out                  |
 keepers  <----> +---+---------------+---------------+---------------+
 exchanges           | two rings     |               |
                   shard           shard           shard          lender
```

- **A shard stays a `Node`,** with a `Host` that writes frames to a ring. The front is another `Node`. Real nodes give each a thread. The simulator runs them as machines
  that are killed together and paused apart, with a short link that loses nothing. So it still runs the shipped code, and no lock enters the core.
- **The front keeps the beat.** It hands every shard the same batch of prices, and that begins a look. It sends each gateway one frame with what the shards have released,
  and each one's latest word. It waits for no shard: a late one just has an older word. A stop goes at once.
- **A shard encodes its common news once.** The front copies that for each gateway, so a shard's work no longer grows with the gateways.
- **A gateway sends one report to a node,** with its marks and its request for a lease once, and a part for each shard that has news. A shard is told only of its parts,
  and of the slowest gateway's marks at each beat. So most reports never reach its thread.
- **One request renews every lease, but each shard still saves its own renewal.** A deposed leader must not be able to give one, and only its own journal can prove that.
  One lease for the node would need all its shards to change leader together.
- **Prices are decoded once, and each shard keeps its own `Marks`.** Doubts and guesses are journalled by shard, and a review needs figures that stand still.
  Sharing them would save about 0.02 cores a shard, and need a copy for each look anyway.
- **Levelling's share is the node's.** The front divides it by what each shard has due.

## Order

1. The share of levelling by node, and one frame for each gateway from all shards of a node, still on one thread. The seeds cover that as they are.
2. One report to a node. That and the frame are the only changes of messages.
3. The rings and the threads. `Premises` in `ledger/node.cpp` lists what shards share now: prices, soundings and the count of shards led. Each becomes a message.
4. A layout with three nodes that all have every shard. `Abdication` spreads leaders over nodes, and must then gather them.

## What is open

- On one machine of 32 cores, eight leaders' cores must come from the agents, who are short too. The gain is for separate machines, unless shards that are half idle can share cores.
- A lost node is then every shard's takeover at once.
- The front would move about 200 MB/s under TLS on `day`, with the journals. That may need a second thread, for the keepers.
