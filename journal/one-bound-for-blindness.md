# One bound for being blind

## The problem

Outside scripts approved up to 104,000 too much on an account of 100,000 with both relays paused, 30,000 at a gateway that had lost the ledgers, and
17,000 beside a paused gateway. Each fault had a limit of its own: 250 ms, a lease, 250 ms. The audit, once it held all of them to 50 ms, failed 20 of
the first 3,123 seeds and found 98 stale approvals in one `chaos`.

## What was built

| Hole | Options | Choice |
| --- | --- | --- |
| Late relays | Assume a large move; refuse | Refuse. Any assumed move can be beaten by a gap. |
| A cut-off gateway | Assume that the account is full elsewhere; keep the allowance unleased until all have confirmed a smaller one; carry the word through the relays | The second. The first refuses every account at each failover in any moving market. The third was not built. |
| A paused gateway's orders | A shorter silence; reports that say how far in the feed they have got | The second. It needs no clock, and costs nothing while prices stand still. |
| Both at once | | The word has a second place, `settled`, and the gateway's deadline runs on that. The ledger's own timing then decides only who is refused. |
| Conflation, which was 20% of a rate future's margin | Scale it by name; pass on every change | The second, as relays know no contracts. |

## What it costs

It turns lateness into refusals. Before, a late word stopped accounts that were near their limit. Now, after 45 ms, it stops all that have leased most
of their room, and busy accounts have. One run each, at 60 gateways on a 32-core machine with AVX2, on hosts that differed, so the rows show a
direction and no more. Denied, per million:

| Step | `peak` | `day` | `shock` |
| --- | --- | --- | --- |
| The first version, with counters that both threads shared | 56,328 | 782,156 (seed 31, 6 s) | 406,903 |
| A scalar loop vectorised, cheaper refusals, one more core for the agents | 24,778 | 600,680 (5 s) | |
| A look goes before levelling, and turns are a third as long | 1,803 | 434,233; 276,201 (seed 36) | |
| Gateways pull budget | 1,806 | 219,814 (seed 36, 8 s) | 109,503 |
| Debts and blind spots apart from the look; a proof of age in each batch of prices | 587 | 226,550 | 173,935 |
| a579be9, in turn with the last two rows | 610; 572 | 145,142; 150,460 | 104,707; 200,687 |
| Scheduler slices of 0.4 ms, against the run before it | | 211,796 against 195,939 | 195,297 against 307,741; 83,151 against 93,727 |

The last pair had eight check cores, which leaves the agents one more. That halved denials, and late answers rose by about as much.

In the fifth row's `day`, 2.8M of 3.3M refusals for prices were for an overdue word. Only 36 looks were over 25 ms apart, but agents waited over 15 ms for a turn 1,477 times,
as their nine cores were full. The floor is near zero: on simulated time the same seed 31, on 8 gateways, held 528 per million for prices.

On new seeds, in turn with a579be9, the whole change (`9082e65`) missed 366,721 per million on `day` against 177,310, and 159,386 in a `shock` against 107,583. It was kept because
the release approves beyond the room. [Later work](cold-turns.md) won that back.

On separate machines behind slow tunnels it is [far worse](separate-machines.md#a-centre-of-five-machines).

## Failures and wrong guesses

- A blind spot first made every tight account due for a review, and so did its end. Exchanges flap often, and that was about half of 5M reviews in 8 s.
  Now only an account's stake in the new spot is read.
- A ping's round trip proved prices fresh, so an agent's stall counted twice. Echoes now relate the clocks, and each batch proves its own age.
- A refusal for an overdue word asked the lender, and made the orders behind it late: 83,000 per million asked on `day`, and 21,000 once hopeless asks ended.
- Raising a small allowance after 25 ms, not 250, mended no test, and the terms sent rose from 11.5M to 18.7M. Other changes came with it. It was taken back.
- A client that had lost a message went on applying later ticks, so a leader vouched for a price that it lacked. The check from outside found overspends of up to 1.6M
  that way, and no simulator seed had. It now waits for a snapshot.
- The simulator then found three more, all in what is assumed of fills on their way and of a silent gateway's later orders.
