# The transport between nodes

## The problem

Sixty gateways each talk to every shard, three keepers, the exchanges and the relays once a tick,
which is about a million messages a second in all. The state machines ask little of the network:
whole messages, in order, and any run of them may be lost. But leases last one second, so a link
that stays silent after a partition has healed costs as much as the partition did.

All figures are from `build/experiment_transport`, one run, over loopback on a 32-core virtual
machine that was also compiling and testing.

## One send for each peer and turn

| 100-byte frames in each `send` | frames/s, one thread to one thread |
| --- | --- |
| 1 | 0.14M |
| 8 | 1.15M |
| 64 | 7.74M |

The system call is nearly the whole cost, about 7 us. So `send_frame` only appends to the peer's
buffer, and the loop sends once for each peer at the end of its turn. It also means that a node's
limit is peers times turns, not messages: a ledger that writes to 60 gateways every 500 us makes
120,000 sends a second, close to all that one thread managed here. A longer `tick`, or sending only
to gateways with news, is worth more than any saving in copying.

Waits use `epoll_pwait2` with a timer slack of 1 us, since `epoll_wait` rounds up to a millisecond,
twice the tick. A 500 us timer was late by 44 us at the median and 107 us at p99.

Nodes on one machine have since moved to [shared memory](shared-memory-pipes.md). The figures
here are for TCP.

## After a partition

The experiment drops every packet with a socket filter, sends each millisecond, and times the first
arrival after the filter is removed.

| partition | one plain TCP connection | dialling a second when the first stalls |
| --- | --- | --- |
| 100 ms | 118 ms | 115 ms |
| 500 ms | 150 ms | 41 ms |
| 1 s | 465 ms | 22 ms |
| 2 s | 1,091 ms | 24 ms |
| 4 s | 2,463 ms | 29 ms |

TCP doubles its wait after each loss, so it comes back later the longer the outage was. Options:

- **A short `TCP_USER_TIMEOUT`.** Not built. It also fires when a healthy peer is only slow to
  read, such as a ledger that is loading a checkpoint, and would discard the rest of that checkpoint.
- **Heartbeats.** Not built. They add sends, the scarce thing, and can't tell a busy peer from a
  lost one either.
- **Ask the kernel.** Chosen. A connection whose retransmission timer has fired is stalled. It is
  left open while a second one is dialled, so a wrong guess loses nothing. A lost SYN is repeated
  only after a second, so a fresh attempt starts every 25 to 40 ms, while the oldest is left running
  for a peer that is merely far away.

It does nothing for an outage under TCP's least retransmission timeout of 200 ms, as the first row
shows.

Two connections to one peer could reorder messages. Each frame therefore carries a number that
ascends through the sending process's life, and the receiver drops one that was overtaken. That
costs 8 bytes, and also settles two nodes dialling each other at once with no tie-break.

## A window narrower than one segment

On [separate machines](separate-machines.md#the-failed-audits), with an MTU of 60,000, single links
stood still after a burst while all others ran. Our own runs on one machine could not show it, since
they use Unix sockets. But loopback has as large an MTU, so we played light traffic and then a burst on
plain TCP connections. Six bursts of 240 took over 150 ms, and the median 0.9 ms. `ss -tinmo` showed
the three that we looked at in the same state:

```
sender    timer:(persist,092ms,0) mss:64000 snd_wnd:58368 notsent:70001
receiver  skmem:(r0,rb131072) rcvmss:597
```

Nothing is lost, and the reader has read everything. Linux sizes the window by how much of a packet's
memory is payload, so small messages shrink that of the default 128 KiB buffer to about 50 KB. The
sender's segments have meanwhile grown to 64 KB. It won't cut one to fit until its persist timer
fires, after 200 ms, and the receiver, with nothing to read, announces nothing. No retransmission is
counted, so the link was never taken for stalled.

`build/experiment_windows` makes it happen every time. Three runs on Linux 7.3:

| remedy | a burst of 70 KB takes | the catch |
| --- | --- | --- |
| none | 208 to 210 ms | |
| `TCP_MAXSEG` of 16 KiB | 95 to 154 us | Four times the packets, and a packet is what a tunnel charges for. |
| `SO_RCVBUF` | 43 to 102 us | `net.core.rmem_max` caps it, usually at 208 KiB, and it then never grows. |
| `SO_RCVLOWAT` of 2 MiB, set and removed | 73 to 97 us | A side effect, so a test watches it. |

We chose the last, once the peer has proved itself. We did not build the other obvious remedy, to
replace any connection that waits on the persist timer. A reader that is only slow looks the same
from the sender's side, and would lose what was queued for it.

Clients' connections get it too, at their login. Strict question and answer never narrowed their window. But
a stream of reports, or orders sent ahead of their answers, left 55 to 56 KB against segments of 59 KB.

We then forced a whole cluster onto loopback TCP: `shock` at 300,000 orders/s on 12 gateways, with
a leader killed, on an overloaded machine. Sampling `ss` several times a second found a link waiting
on a timer 19, 0, 82, 0, 1 and 0 times with six seeds, and never with the wider window. Some of those
readers were only slow. All twelve audits were clean.

Wrong guesses about this stall:

- **BBR's pacing**, since the machines use BBR. Reno stalled as often.
- **Loss, and the doubling waits after it.** The stalled senders had nothing in flight.
- **Our own `EPOLLOUT` handling, or a change of route.** It happens without any of our code.
- **That more traffic would provoke it.** Our first test sent its small messages at full speed, and
  passed without the fix. Fast traffic makes the kernel grow the buffer. It takes a quiet link.

A replaced connection used to leave no trace, so the silent logs of the failed runs proved less than we
thought. It is now a warning, and so is a connection that times out.

## Authentication

The handshake proves the secret, and beyond loopback [TLS](encryption.md) follows it. It also
compares a digest of the lease settings. A gateway configured with a longer lease than its ledger
would overspend without any fault at all, and one stale copy of the file is enough for that.
