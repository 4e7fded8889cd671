# Do the loosened checks hide faults?

This is a model's review from reading the commits and the code at 140a8d19, with nothing built or run.

| Check, with commit | Verdict | Why, and what is still to do |
| --- | --- | --- |
| The audit only counts breaches of the 5 ms bound on prices (as at 140a8d19). | **Hides a fault** | No seed or live test asserts `approved_over_true_limit_after_reaction`, so a run that breaks the promise is clean. Scripts such as `FaultInAFall` do hold 5 ms. Fail a run with no fault and enough cores if that count exceeds `approved_over_only_by_passed_bids`. Add [stalled relays](late-prices.md) to the known issues. In seeds, test every option approval for `undercharge`, and not every 32nd. Since 412849e0, another shard's faults excuse no late fill. |
| The `false_room` drill allows for an exchange's own trades (6d7847d9). | Old check wrong; new one too loose | No check can stop such a trade. But its worst loss stays allowed until the drill ends, though the promise charges it once it is booked. A false print could make that much room unseen. Once the trade binds, require that no approval raises the excess. Run seeds 1045 and 3179 again: no test or note names them. |
| A what-if test waits 50 ms after an approval (30ef7bfd). | **Hides a small fault** | What-if leaves out an order that its gateway's agent has yet to list, so it can show too much room. No approval is wrong. Have the agent read its ring before it lists, and drop the wait. Or state the lag in the manual, where `yes` means that any gateway approves. |
| A drill asks again to retire an exchange (c8f39d42, 1fbdca7b). | **Hides a small fault** | A new leader is right to refuse, and the one retry needs a new leader of shard 0. But it tells the operator that a stopped exchange "is still running". Have it say that it cannot yet tell, and retry only on that. |
| `bench_faults` runs alone (772a95e2, f6b0662a). | Not loosened; cause unproved | Its seed, faults and limits stand, on a real disk, and the promise of 2 s excludes two slow disks. But any stop of all saving would have [looked the same](bugs/shared-disk-fails-a-fault-test.md). If it fails again with no keeper's warning of a slow write, take it for a bug. |
| The credit audit takes the kindest prices of the whole run, and copied the rule for amends (37a90e0f). | Blind spot | a663451f removed that copy, and the audit takes each token's charge. It still cannot see a move that counts late. `Credit.ARiseInMarginCountsWithinASecond` holds the 1 s, but no `Credit` test holds the 7 s. Take the kindest prices of the last 7 s, or script a move under a fault. |
| Two fixes came with no test (e658c996, 5711d1f2). | Blind spot | a663451f replaced the first, but no test joins a caller's own exchange connection with a credit limit. Test its amends, since no agent can reject those (`agent_may_reject`). The second rests on a test that failed in 5 of 72 runs. Script two feeds that differ from the start. |
| Client terms, two feeds and slow links go to other seeds (99c5445c, 6fa3d080). | Sound; another draw has the same flaw | No assertion changed, and the new moduli let features mix. But `tells_only_holders` (564b8ea3) takes 20 to 28 of modulus 29, so it never meets five copies, sites or `outlives_keepers`. Give it its own modulus. |
| Seeds have no threads or FIX, the outside check has no credit limits or sanitizer, and holders have no Spin model (as at 140a8d19). | Blind spots | Nothing was loosened, but a [race under credit limits](bugs/credit-slip-follows-its-record.md) got through these gaps. Add credit limits to `tests/promises` first. |
| Three reproduction scripts were reported to fail (at 1fbdca7b). | One is open | `fix_many_orphans` left a client untold of 100 fills, though it waits 40 s by default. Trace that on a loaded host. `fix_replacements_fill_disk` and `read_error_lifts_adapters_refusal` may be stale. But the first counts a keeper's disk too, and the second passes if a kill reaches the order, so run both before dropping them. |
| The bench reads the final books up to five times (6d7847d9). | Sound | It reads again only if a shard was not at rest, whatever the books say, and judges the last reading. So no leak is hidden. Add to the known issues that reading a starved shard's books [can unseat its leader](bugs/final-books-read-during-a-failover.md). |
| The seeded venue lets 1% of games end in a stop (ad062372). | Sound for safety | No wrong report is excused, and the promise lets a trade be held. But the measured share is 0.4%, so it could double unseen. The seeds are fixed: assert their present count. Add these stops to the known issues. |
| The outside check excuses a changed FIX denial, a declined order, and a saved approval that is told as rejected (0ded9d3e, 3e8a5b13, 651eb093, 3111c3a4). | Fits a weakened promise | d084fc28 changed the promise to let an unsaved denial change its reason. That excuse needs `recorded` and a crash, and no approved answer may change. A declined order needs a fault of its gateway or two keepers. An order that is told as rejected must have reached no exchange. |
| The audit counts a bid for an option at its own price (39252e42, 6d7847d9). | Old check wrong | In each scenario the cap is the larger of what the bid loses at its own price and what it needed when approved. So it hides nothing that can be lost. `OptionBid` plants a breach of each part. |
| Lines of the stream with different reasons are no repeat, and a drill waits 500 ms (66407e2a, 1fbdca7b). | Old checks wrong | A record that is given twice has one reason, and still fails. The wait equals the gateway's `round_trip_patience`, and the promise lets those orders wait for the ledger. |
| The stream's check excuses denials that were only counted (4357c0dc). | Old check wrong | It excuses no more on a connection than the stream counts for it, and no approval. The known issues state the limit. |
| The bench's FIX client drops a PossResend with a known ExecID (179fd03b). | Old check wrong | The manual asks that of every client. A double with no flag still counts (41a13edc). |
| A test waits 1 ms after a mass cancel (e82a8010). | Old check wrong | The manual lets a mass cancel take orders approved just after it. The test ordered again before any client could have heard of the cancel. |
| A test's cut lets soundings pass (6fa3d080). | Sound | The node would otherwise never be offered the shard. The assertions are the same. |
| Prices stand still in a test of the console (d42d3cef). | Old check wrong | A move gives real exposure. The test still asks for exactly 0. |
| A basket could lose 30 legs, an ended gateway's open orders are not counted, a test skips News, and a recording waits (3fe07453, 1b55d57d, a17d1dab, feaa72e9). | Sound | The basket is back at 0 denials, though with a smaller second basket (1ce5de9b). No promise bounds such refusals. Only the embedded gateway's unknown count is left out. The other two change no assertion about an order. |
| The tests of seeds 3000114 and 6004042 were deleted (650674b9). | Sound | Both causes were fixed. `BlindToOrders` catches three planted bugs for the first, and `OptionBid` covers the second. |
| Six planted bugs are caught by scripts, and not by seeds (10066c77, c419e390, 98c7092c, 365b91c5, 1fbdca7b). | Sound | Each must still fail with its named message. That shows that the checks can see such a bug, but not that the seeds reach it. Measure how many seeds catch each. |
| Some tests skip on a slow host, or without root or namespaces (64c7999e, for the first). | Sound, with a small gap | Other `Closes` tests fail if a close is never doubted. `BriefDoubts` should still skip only if `gain_wait` has really passed, and otherwise fail. |
| CI compresses debugging data, and deletes each sanitizer's build (da0b1229). | Not loosened | The same tests run under both sanitizers. The cause of the link failure before it is not on record. |

## From 790a6f83 to 60785638

A second model's review, from reading every changed or removed line under `tests`, `spec` and `src/harness`. It built none of these tests, and ran none. No test file was deleted, and `src/harness/workload` is unchanged.
b15951a4 was [undone afterwards](lone-leaps.md#why-it-was-taken-out), with its changes to tests.

| Check, with commit | Verdict | Why, and what is still to do |
| --- | --- | --- |
| The keepers' bound counts files, and no longer compares peaks (1fc397e2). | Old check wrong; new one as strict | The peaks showed the phase of the checkpoints. Now no file may be seen in three lives or pass two segments, and the keeper must have dropped all up to the older checkpoint. Standbys that stopped saving would fail the first rule. |
| Two `UnbookedFill` and four `LesserDoubt` scenarios move ALFA's sector too (b15951a4). | Sound; follows a changed rule | Their assertions stand. `UnbookedFill` still needs the hidden loss: without it the orders need at most 960 and 1,140 of 1,300, even at the earlier price. `LesserDoubt` no longer says that a lone rise adds nothing to a later order, as it now does add. `LoneLeap` holds that. |
| Two `BadPrint` charges rise from 1.2 and 4.8 to 12 (b15951a4). | Sound; follows a changed rule | They are as exact as before, and the manual states the charge. The first bid now pays more than the 10 that it can lose. |
| `IsKeptThoughItIsInDoubt` asserts a loss of 0, and not that the account may trade (59ed3395). | Old check outdated; new one a little looser | A doubted loss now makes an account close-only, so its last assertion no longer shows what the confirmation did. The loss of 1,700 still does. Assert the state before the confirmation too. |
| The bench keeps risk workers off machines with busy links (ad5bb1a7). | **Easier setting** | It applies only on several machines. The manual asks the same of users, and the journal says that the gain is the bench's own. A comparison with an older release is fair only if both get one placement. |
| `unopened_account_trades` is caught by a script, and no longer by seeds (ad0c21df). | **Loosened** | The seeds seldom reach that state now, so they would miss its like. Give them a drill that does. |
| `express_word_for_all` starts at seed 250, and `unguarded` counts as a catch (cab1ec9f). | **Loosened a little** | Its seeds were chosen after the fact. Record how many of 2,000 catch it. |
| The audit follows accounts between shards (6b900472). | Same for accounts that stay; blind spots for the others | For a lease term after a move it allows the giver's terms, even once a stricter command is in force on the receiver. An outage of either shard excuses a late fill. The seeds never judge `disowned` for an account that has moved. |
| Seeds from 2,600,000,000 to 3,500,000,000 now play cash or arrays. | Not loosened; a blind spot | No test used them before. Under arrays the audit judges neither `undercharge`, `late_reaction` nor credit limits, as its page says. |
| A seed ends with a retired exchange's events unconfirmed, and `skip_audit` is gone (081aa487). | Stricter | That exchange must have no open order. An added exchange's reports must now be confirmed, and one more scenario is audited. |
| Two `OwnGuard` tests and an assertion of `QuietNames` went with the smaller guess of a gap (a024269a). | Sound | The guess that came back is larger, and the scenario now expects the refusal sooner. |
| FIX tests no longer expect MinQty, pegs, `18=G`, `111=0` or seven decimals to be refused (66906ba0, 0ea0d356). | Sound | Those are features now. Other values take their places, and `unlisted_tag_passes` guards the venue's list. |
| Tests of known issues became plain ones: halted names, lone leaps, discounts, a doubted daily loss and adopted spreads. | Stricter | Each asserts the right value. The games of lone prints are extra, and leave out the orders that the manual spares. |
| The spare relay's pings, a snapshot's prices, `Till`'s places and a basket's grants. | Sound | The first bound fell from 51 to 17. The second keeps the snapshot as large. The last counts only grants of lots, since cash is now granted too. |

Changed later, and read by no second model: `planted_given_up_while_expecting` is now caught as a lack of progress and not as a crash, and `planted_login_closed_before_the_switch` accepts two more rules of the audit.
