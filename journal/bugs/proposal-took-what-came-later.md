# An approved proposal took in what had come since

**Found by** an outside test, on real processes.

| How it showed | Fix |
| --- | --- |
| `venue dismiss` of an account was proposed for 5 shares, and also dropped a later purchase of 50,000. | The proposal shows the account's held reports, and is refused if there is another. |
| `confirm-prices` was proposed after a real fall, and also confirmed a later bad print. An account of 100,000 withdrew 150,000. | The command keeps the proposal's time, by which shards already tell which prices a word is about. It ends at the close. |
| `unrestrict` was approved after a split, and ended the wait for the new price. Equity doubled. | Every proposal rests on the names in it, where only changes of the books did. This one also ends at the close, or if its instrument jumps. |
| A load that showed no differences was approved after a corrected one, and took 3,000 shares back. | A load ends any other that waits, and `risk-terms` ends those that name its instruments. |

**Cause.** An approval gave the proposal's words again, and only some kinds of command were checked against what those had meant.

**Test.** `Console.AProposalIsAboutThePricesAndSharesThatItShowed`, `AProposalRestsOnWhatItsFilesNameAndOnTheLastLoad` and `VenueTest.TwoOperatorsDismissOnlyTheHeldReportsThatTheySaw`.

**Cost.** More proposals must be made again after a close or a load. In a market that moves on, an approved `confirm-prices` may confirm nothing, and an alert says so.
`actions` lists it at the proposal's time, with the approval's in its reason. An account with over 1,000 held reports must have some dismissed by number first.

**Left open.** A proposed `unrestrict` believes a later print of its instrument that is no jump. A stored command of that kind has no place for a second time.
