# A spread is a few ordinary orders

With 3,000, ten 100/105 call spreads needed 3,879 and 14,112 as two orders, where together they lose at most 1,889. A holder of ten could not
close them either, since each leg alone raises the margin. Open orders must not offset each other, as any may be cancelled. Legs that trade together may.

The aim was the least new code on the path of a plain order.

## What a spread is

| Option | Verdict |
| --- | --- |
| A synthetic instrument for each combination | Every table of instruments would grow at the check's pace, and fills must be split again for the books. |
| One order, with its other legs in a side table | A part that forgets the table sees one leg, and so counts too little. |
| **An order for each leg, marked with its place** | A part that forgets the marks counts each leg alone, and so too much. |

Only the last was built. Six spare bits of `Handling` carry the marks. Ids, retries, acknowledgements, records, cancels, kills, inquiries and the
stream needed no change. A plain order pays for a few tests of those bits and of one null pointer.

There is no call that takes all the legs at once. The binary protocol, the client and the front end already carry single orders with their
retries, so the check gathers the legs of each connection. The last leg then stands for all in the debit, the loan and the wait.

## Where legs net

| Option | Verdict |
| --- | --- |
| Each token has its share of the netted charge | The bound on what a price move adds to unseen orders rests on the charge. By hand, a spread that held 200 could come to need 260. |
| The ledger covers each spread | A round trip for every spread. |
| **Tokens have whole charges, and only the count by scenario nets** | The gateway already gives back what an order does not need by scenario. |

A spread's slope is not netted. A leg's own slope bounds only what it can come to lose, but here it can also stop gaining, so each brings the
steepest that its value can be. A leg in a jump, or an option on a guessed price, gains nothing.

The ledger needs the netting in one place, the proof of a deficit. Without it, the planted bug `deficit_by_legs` cancels spreads that fit.

## The net price

Each leg gets a share of the net price, which makes the sum exact to the millionth. So the parts that value an order at its price need no net
price, and an exchange recovers it from the legs. Venues disagree on the net price of legs with different multipliers, so those are blocked.

## Legs that are booked apart

Half a trade in the books is a false deficit, or false room if the half that is booked is a hedge. A fill says whether it awaits the next one.
Batches and slices end only after a last leg, so all the legs are in one journal entry. The audit checks that.

A real venue reports the legs one at a time, in parts, and twice.

| Option | Verdict |
| --- | --- |
| Book each at once, and hold its event back from the ledger | The held events need their own saving, and must keep their order with ends and lists. |
| **Hold the venue's reports until they make whole spreads** | The adapter already keeps and saves fills that wait. Each leg then goes the way of any order's fill. |

A fill must be booked within 2 s, so a leg that stays alone is booked after 0.5 s, in one step with a stop of its account.

A FIX session also has a ticket for each leg, so recovery after a crash follows ordinary orders. Its reports don't repeat the group of legs, which
an engine with no dictionary rejects.

## Speed

`experiment_spread_check` times an iron condor from its first leg to its last answer, on one busy core with the tests' desk for an agent.

| The account has | One option, p50; p99 in ns | Four legs | Four legs, each valued three times |
| --- | --- | --- | --- |
| Money free | 300; 351 | 1,703; 2,034 | 3,326; 5,500 |
| Room only by scenario | 561; 752 | 2,545; 4,058 | 5,200; 20,238 |

The last column is the first build, which valued each leg for its share of the price, for its charge and for the netting. It ran on a busier machine, where
one option took 311 and 1,002 at p50.

`headroom bench spreads --seconds 5 --gateways 2 --rate 40000 --accounts 1200 --tick-rate 10000 --seed 7` played 215,477 orders with no violation. It denied 448 per
million that had room, and `peak` denied 1,165. The four cores were too crowded to say anything of lateness, and it has not been timed at full size.

## What is left

- A sixteenth spread on top of fifteen is over by 22 of 3,000. That is within the 1% that the ledger leaves unproved, so it is refused and not blocked.
- Credit limits count each leg alone.
- A spread cannot be amended.
