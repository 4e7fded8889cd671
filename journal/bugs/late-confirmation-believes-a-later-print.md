# A confirmation confirmed whatever a shard saw when it arrived

**Found by** an outside test, on real processes.

**How it showed.** An operator confirmed a fall to 90 while a shard was down. That shard came back to a print of 900, believed it, and approved 720,000 for an account of 30,000.

**Cause.** The command carries no figure.

**Fix.** It ends only a doubt whose present figure the shard had seen when the command was given, and the shard alerts about the others. `unrestrict` follows the same rule.
Putting the figures in the command would need no clocks, but needs a new format, and for the whole firm a body with every price.

**Test.** `SmallPrint.IsNotConfirmedByAWordThatWasGivenBeforeIt`.

**Cost.** A shard that was down needs a second confirmation. A print between the operator's look and the command is still confirmed.
