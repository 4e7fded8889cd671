# The console showed warnings as success, and figures that did not bind

**Found by** an outside test.

**How it showed.** "Orders may still be live" was green. A price in doubt appeared nowhere. A block by a credit limit showed margin figures by which
the order fitted. A desk with 63,000 of credit showed 3.83M left. A what-if kept "Fits Yes" through a deficit. A control that lasted until the close
read "now off". With no leader, the API gave 0 for the firm's equity. The record of `set-credit` only counted rows. A trader's name that was not UTF-8
reached `/metrics` as it was.

**Cause.** The page guessed a reply's tone from two of its fields, and each panel knew only the limits that existed when it was written.

**Fix.** A receipt says whether it has a warning. A shard's prices come with its doubts. Margin figures are given only for denials that margin
decided, and an account lists the credit limits over it. A what-if is dropped on an edit, and asked again when the account's books change or its room
moves by 1% of its equity. Sums that lack an account are null, and `at_least` keeps the alerts going.

**Test.** `Console.ThePageRepeatsNoWithdrawalAndKeepsNoFalseFigure`, `Documents`, `Metrics.ShowANodeThatOnlyAnswersAndEscapeANameThatIsNotUtf8`.

**Cost.** An account's page asks shard 0 for the credit limits too. An open what-if may cost a risk run each second while its account trades.
