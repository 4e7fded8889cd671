# A ledger with stale prices granted without bound

**Found by** outside tests.

**How it showed.** A standby that was cut from the relays took over, and approvals went to 1,700% of equity
(new-leader-with-old-prices). It reopened an account that a fall had stopped (deaf-leader-reopens-account). A ledger that
restarted with the feed off handed out the room that a fall had taken (ledger-restart-without-feed), and found deficits at the
opening prices, which cancelled orders (restart-before-feed-cancels).

**Cause.** Only runs asked whether prices were fresh. And a gateway counted moves from the newest look that any leader had told it
of, though the new leader's terms rested on an older one.

**Fix.** `Marks::are_fresh` gates grants, loans, the end of a stop, blocks and deficits. A leader that hears of prices which it
lacks stops all accounts, and offers the shard to its standbys. Only one with fresh prices accepts. A gateway refuses while a new
leader's look is older than the prices that it has kept.

**Test.** `DeafSuccessor.*` and `StalePrices.*` in `tests/simulation`.

**Cost.** A shard whose ledger nodes all lack prices refuses every order. One whose leader alone lacks them refuses for about a
`leader_timeout`. Speed was not measured.
