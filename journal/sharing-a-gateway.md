# Sharing a gateway among clients

## The problem

A gateway's limits were each one pool for all its clients. One client that asked about 128 made-up
incarnations kept another's acknowledged order `unknown` for as long as it went on. Nine FIX clients that had
logged out used up `connections_max = 8`. Reading the code showed the same shape in the queue of questions, the
ids of one search, the resumable connections and the table of cancels for other incarnations.

## The options

| rule | a lone busy client of 40 gets | a second one gets |
| --- | --- | --- |
| one pool | all | nothing |
| equal parts | 2.5% | 2.5% |
| take more while holding less than three times what is free | 75% | 19% |

These follow from the rules; nothing was timed. We chose the last (`lookup/shares.h`). It needs no setting, and
a client that holds nothing is served while anything is free. A gateway's only client may have every
connection, as before. Several clients that misbehave together can still exhaust a pool: four take 99.6%.

Limiting the number of searches is not enough, as each reads a shard's journal. A client's searches therefore
split one share of each tick's reading among them.

## A gateway that is cut off

A gateway that the cluster gave up closed its binary connections, and refused logins until its next incarnation
was known to every shard. So its clients got no answers. Logging them in to the new incarnation is unsound: a
shard that never hears of it never reclaims it, and an order in doubt would stay so. They now stay on the old
one, whose records call every later order absent, and each order is refused. The closing had also been what made
clients fail over, so the heartbeat carries that news instead.
