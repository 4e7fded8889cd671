# A leader with a slow link

## The problem

A leader whose link was 60 ms slow still sent its heartbeats, so it was never replaced. Its words were always overdue, and it denied three times what a dead one does.

## Options

| Rule | Its own link is slow | All ledgers are far away | The gateways are slow | It is only busy |
| --- | --- | --- | --- | --- |
| It resigns when its round trips are long | right | the lead goes round | the same | the same, in every shock |
| Keepers don't count late heartbeats | needs common clocks | right | right | unseats it |
| A standby compares the leader's last figure with its own | right | one change when all recover | the same | unseats it |
| **The leader compares both, over the same 100 ms** | right | right | right | right |

Only the last was built. A leader sounds one gateway and one keeper every 50 ms. If two answers in a row take over half of `blind_max`, it and its standbys sound all of them for a second, and it compares the medians.
It offers the shard to a standby that is nearer by half of `blind_max` and by a third. If there is none, it looks again after 10 s, or when the trip has grown by half.

A leader in a shock has turns of 20 to 60 ms, which look just like distance. So it times its trips by a clock that gains at most 5 ms in a turn.

Handing a shard back to its own node now goes by the same comparison. Otherwise a crowded successor would have returned it to the slow node every 3 s.

## A link that is only full

On 76 separate machines, leaders changed with no fault given in four runs of ten. The logs of all such runs had 27 offers for a slow link, against 11 for unheard gateways.
Typical trips were 31 to 65 ms against 6 to 30. But the leader carries the shard's traffic and the standby none, so the slowness went with the shard, and some successors gave it up in turn.
It had taken only 0.1 s of evidence. The leader now goes by the shortest of each peer's last six trips, so one quick answer in 0.3 s keeps it. A link that is 60 ms slow is still left within 0.7 s.
This has run only in the simulator.

## Figures

Local, in the two runs of [two feeds](two-feeds.md#figures), where the shard has half of a million orders a second. With 60 ms added, the leader offered its shard after 0.33 s, and the successor led after 0.5 s.
Each cost 19,000 to 23,000 orders. The audits were clean.

The first version compared a standby's answer only with the leader's trips at the time that it came. When all links went from 30 to 90 ms together, the answer was 90 ms old and looked near. The leader must now have been further when it asked, too.
