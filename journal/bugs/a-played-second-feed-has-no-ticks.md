# A second feed that is played by itself has no ticks

`headroom play feed:1` ran, but published only the opening prices. Whenever the first feed was late, the relays turned to it, and the audit then found thousands of `undercharge`s against the first feed's tape.

A workload's ticks are written only for `feed:0`. `bench` allowed for that, and `play` did not. Both feeds now play that one schedule.

It was found by [power cuts on 78 machines](../where-the-time-goes-on-separate-machines.md#power-cuts), and the same seed audited clean afterwards. No test plays two feeds by themselves.
