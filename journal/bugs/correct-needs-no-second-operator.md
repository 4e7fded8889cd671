# One operator could add 1,000,000 with `correct`

**Found by** an outside test.

**How it showed.** With `second_operator` on, one person could not deposit 1, but could book shares at a price of zero. An import or a load needed no
approval either.

**Cause.** The rule covered only deposits, caps and controls.

**Fix.** [Every change of books or contracts waits](../risk-desk-figures.md#the-second-operator) for a second login, but for the closing of an account.
The command line refuses them, and the console takes them with their files.

**Test.** `Console.NoChangeOfTheBooksIsMadeByOneOperator`, `Console.TwoOperatorsLoadAStatementInABrowser`.

**Cost.** With that setting, the night's scripts must go through the console, and somebody must approve them.
