# A confirmation confirmed whatever a shard saw when it arrived

**Found by** an outside test, on real processes.

**How it showed.** An operator confirmed a fall to 90 while a shard was down. That shard came back to a print of 900, believed it, and approved 720,000 for an account of 30,000.

**Cause.** The command carries no figure.

**Fix.** It ends only a doubt whose present figure the shard had seen when the command was given, and the shard alerts about the others. `unrestrict` follows the same rule.
That left a print between the operator's look and the command. So `--at` names the price, and confirms no other. Without it, a figure stays in doubt if it has just
turned round, or leapt by over a range, from a doubted one that had stood for half a second. Any step would be too strict, as a real crash has many.

**Test.** `SmallPrint.IsNotConfirmedByAWordThatWasGivenBeforeIt`, `IsNotConfirmedByAWordForTheFigureBeforeIt` and `IsConfirmedOnlyByAWordThatNamesItsPrice`.

**Cost.** A shard that was down needs a second confirmation. A word with no price can still confirm a print in another name, or one of under a range that goes the same way.
