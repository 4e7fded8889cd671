# The console left out what bound an account

**Found by** using it in a browser.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A denial by a credit limit or buying power had dashes for what was needed and left. | The gateway kept those figures only for the account's own room. | It keeps them for these too. Its figure for a credit limit is only a bound (65,129 where 54,000 was left), so the page gives the present one while that would still block. |
| An account in deficit showed 26,426 more lost than it had, while a fall was in doubt. | Its room also lacks the depth that orders may not use if the print is false, and the page called that a loss. | The views show the room at present prices for such an account. No answer changes. |
| With a feed that stands still, an account kept 8,449 as lost to prices. | All names fell by 30%. That is fewer scan ranges for a name with a wide one, so it seemed to have stopped half way, and got an estimate. | A name that stops only when all others do has followed its market. The first try also counted a new leader's first prices, and so could have erased a true lag. |
| An account at 99.8% of its own margin limit was 22nd, with 834,080 left. | Lists knew only equity. | An account's or a desk's own limits count in its rank, its flags and what is left. |
| A cut reply to Approve said "Failed to fetch". | | It says that it may or may not be saved. |
| A proposal that was refused at its approval vanished, and a proposer's dialog waited for ever. | Only rejections were recorded, and nothing told the page. | A refusal is recorded, and the overview says what became of each. |
| A symbol's term showed nowhere, and its denial named the firm. | The firm's rows of the file were not listed, and had the firm's scope. | Up to 100 are listed, and a denial names the symbol. |
| A cap that made a deficit was green. A denial said only "kill switch". | | The first is a warning. The second names the kill or the close. |

**Test.** `Console.ThePageNamesWhatBindsAnAccountAndCountsEachLossOnce`, `Console.AProposerHearsOfARejectionOrARefusal`, and `FirstTicks.AreNoneForANameThatMovesLessAndStopsWithAllTheOthers`.

**Cost.** A name that is halted within a twelfth of a second before the whole market gets no estimate for that last step.
