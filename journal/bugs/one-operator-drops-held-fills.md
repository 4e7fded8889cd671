# One operator could drop held fills, or ease a restriction

**Found by** a review.

**How it showed.** With `second_operator`, `revive account` dropped a held fill, and `restrict --allow-closing` let orders into a
wholly restricted symbol, with no approval.

**Cause.** Both were judged by their kind, and not by what they would change.

**Fix.** Each is only proposed when it would do that.

**Test.** `TwoOperators.OneAloneNeitherEasesARestrictionNorDropsAHeldFill`.

**Cost.** Reviving an account with held fills takes two operators.
