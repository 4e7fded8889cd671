# A kill of a desk's old name was in force, and stopped nobody

**Found by** an outside test of [an earlier fix](respelt-desk-drops-controls.md).

**How it showed.** A desk was killed and revived in a drill, and a load later spelt it another way. `kill desk` with the old name said "in force everywhere", and the accounts traded on.

**Cause.** So that its rules could be lifted, a desk without accounts could be named by any command if it had ever had a kill or controls.

**Fix.** Such a desk takes only a revive, or controls that turn some off and change no other. A copy of what shard 0 has taken is not judged again.

**Test.** `Commanding.ADeskThatHasLostItsAccountsCanOnlyHaveItsRulesLifted`.

**Cost.** None. A closed account still counts as its desk's, as only its own shard knows that it is closed.
