# One command on many machines

A run on [separate machines](separate-machines.md) took a page of script: a cluster file, a secret, reference
files, a `play` for each node, an agreed time, `settle`, and a cut of each history. So it was done rarely, and
the worst figures were found late. Its floor also assumed a trip of 10 us on links that took 3 ms.

| Option | Outcome |
| --- | --- |
| A driver that starts the nodes through a remote shell, or an agent on each machine | Not built. It needs logins, or a service that runs what it is sent. |
| The first machine sends the others a cluster file | Not built. A cluster file can name commands. |
| An agreed wall-clock time, and no link at all | What `play` does. The time must allow for the slowest start, clocks must agree, and a failure on one machine shows only at the end. |
| The same command everywhere, with a link that carries only numbers, errors and history files | Chosen. Each machine works out the same layout from the flags and the pooled counts of cores. |

A run on one machine is the same code with no links, so there is one sequence of steps and not two.

Time 0 is set from the quickest of five round trips to each machine, which is right to within half of that trip.
In six network namespaces whose clocks were up to 5,000 s apart, `chaos` audited clean with a clock doubt of 0.8 ms.

A fault on `ledger:leader` needed care. If every machine asked who leads, a slow one could find the successor and kill
that too. Each asks only its own replicas, for a third of `leader_timeout`.

`play` and `settle` stay, since a power cut ends this command along with its machine.
