# A charge in doubt proved a block if the order also lacked credit

**Found by** game 1967 of `MisprintGames`.

**How it showed.** While two feeds disagreed, a bid got `no_headroom`, though it fitted its account at either price.

**Cause.** The answer for a lack of credit was given before the rule that turns such a block into a refusal.

**Fix.** That rule comes first.

**Test.** `Found/MisprintGames`.

**Cost.** None.
