# What the risk desk is shown, and who may raise a limit

## The problem

"Used" was exposure over the limit. A run moves fills out of exposure and into margin, which lowers the limit. So the sample
account A012, after buying 17,000 ACME with over 90% of its equity, read "0.0% used". Room was the limit less exposure, so it
ignored prices: stopped accounts showed their old room after a fall of 30%.

## Figures

Used is now the part of equity that margin, exposure and prices take. The room comes from the valuation that the leader
already keeps to decide stops, less its bound on the drift since. Valuing every account afresh for each look was rejected:
it would take the leader from its budgets once a second. The price is that a list may understate the room a little; an
account's own page is valued afresh.

Gateways' uses give an upper bound on what open orders take, and the probes a lower one. The room uses the upper, so that the page never
shows room which orders can't get.

## Denials

| Option | Why not |
| --- | --- |
| Search the ring when asked | It holds about a second at peak, and doesn't have the room. |
| Search the journals | There is no index. |
| Put the room in each answer and record | It changes the public `Answer` and the stored records, and the check doesn't know the room. |
| The agent keeps each account's last few (chosen) | It is lost with the process. Approvals cost nothing. |

A wrong guess: that the shard's advice is close to the room. On an idle sample account it was 1,237,366 for a limit of
989,418, since advice leads the room on purpose. It also leaves open orders out, so a client was told of 100,000 when 40,000 was left.
Each budget now carries the account's spare beside that gateway's own free budget, and the gateway adds its own part as it is at that
moment. Asking the ledger at each block would have been exact, but a round trip late.

## Own controls

The usual path tested two counters to skip the duplicate and rate rules. It now tests one flag, which also covers everybody's own
controls, so a firm that has none pays nothing. This was not timed. A limit on a position was left out: gateways would each need
a share of it in escrow, as for the right to close, and a check of one gateway's orders alone would only look like a limit.

## The second operator

The console enforces it, and not the ledger: whoever has the cluster's secret can sign as any node, so a rule in the ledger would stop nobody
more. Proposals stay in memory, as losing one changes nothing. It is off by default because a new cluster has no logins, and could then
take no deposit.

It first covered only deposits, caps and controls, and one person could add 1,000,000 with `correct` at a price of zero. Judging each change by what it
does to equity would miss a lower scan range, a removed short, or two accounts that trade at a false price. So every change of books or contracts waits,
but for the closing of an account.

## Loads without the cluster's secret

| Option | Why not |
| --- | --- |
| The command plans, and the console passes its questions on to the ledger | It also needs the cluster file, the reference files, the exchanges and the journals. And the second operator would approve words that the sender chose. |
| The console runs `headroom load` as a child | Callers' text would become arguments. |
| Files are uploaded first, and named later | They could be swapped between proposal and approval, and would need an expiry of their own. |
| One request with its files; the console plans (chosen) | The files live as long as the request or its proposal. The console's memory pays for a large statement. |

A proposal is planned again when it is approved. The first plan may be an hour old, and ending the outdated orders must not happen before approval.

## Rows under the pointer

Rows kept their places so that a click would hit its account. In a crash all fifty left the first page, and kept their old figures. The page now asks for those
rows by id, says that it holds them, and lets go after 5 s without a move.
