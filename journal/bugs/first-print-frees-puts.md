# A gateway that started during a high print sold puts cheaply

**Found by** an outside test.

**How it showed.** A stock at 100 printed 200, and a gateway restarted. It charged 10,000 for a sale of puts that needed 372,582.

**Cause.** Until a price has lasted, a gateway has two to go by: the contract's, and the first that it saw. It kept only the larger, which
makes the larger margin for a stock but not for a put.

**Fix.** While the two are over two scan ranges apart, an order is charged for the worst of both and the present price.

**Test.** `BadPrint.AGatewayThatStartsDuringAHighPrintSellsNoPutCheaply`.

**Cost.** For `gain_wait` after a gateway's start, each order in a name that is so far from its stated price takes the check's slower path, and
a sale of puts may be charged as at that price. Other orders test one more bit.
