# A firm's own model and feed

From the installed package, neither could be replaced: the docs pointed to headers that aren't installed, and with
`feeds = 0`, `up` waited 120 s and said only that a gateway wasn't ready. Nothing here was chosen by speed, and none of the
options that lost was built.

## The model

| Option | Against it |
| --- | --- |
| A plug-in library | A crash or a hang takes the worker with it, and it needs a C interface. |
| The firm speaks the nodes' protocol | It changes with every release, and needs the handshake. |
| **A child process, and lines of JSON** | Text costs time, but little beside a run of 200 ms to 2 s. |

Gateways must know the scenarios without asking anyone, so a program can't bring its own. There are two fixed sets: one
scenario of worst cells, which suits any sub-additive model, and 27 that move everything together. Real SPAN adds up each
commodity's worst loss, which no 256 firm-wide scenarios can bound with slack, so it is a model of the first kind. The price
is that a full account can't sell. A model's own price sensitivities are not asked for: the cells give those at any price.

Equity is always ours. A limit above it is refused, and slack is cut to what our own values leave, so the worst that a
well-formed wrong answer can do is to charge no margin.

An account with no run has the highest priority, so one portfolio that hangs the model would have kept the only slot for
good. Failed accounts therefore take turns, and go first only after three good runs.

Each set of scenarios gives slack another meaning, so an outcome records its model, and a leader voids those of another.
Pinning the model at the founding would have been simpler, but a firm tries its own on a cluster that already runs.

## Opening runs

The ledger did the stand-in's on its own thread. They now go to the workers, which answer at once and take no slot: their
threads of idle priority would starve on a busy machine, and no account would open. The first attempt waited for a worker's
heartbeat, which put off a simulated cluster's opening from 42 ms to 122 ms. A leader now asks the configured workers until
it has heard one.

## The feed

A feed that answers pings by itself would vouch for a source that has stalled. So the age that it reports is the time
since the caller's last price or heartbeat. It also answers nothing until every underlying has a price, since after a restart
some nodes would hold the old feed's price for the rest, and others the founding one.

Volatilities could have travelled with the ticks. But quotes, open orders' marks and each run's room all assume a fixed contract, and a
revision already changes one safely. Its cost is a pause for everyone and a run for each holder, hence the step and the interval. The step of 5%
is a fifth of the 25% that margin covers. Neither default has been measured on a real surface.
That choice was [reversed](volatilities-and-bad-prints.md).
