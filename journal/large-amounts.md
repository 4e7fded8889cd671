# Amounts too large to count

## The problem

Money is 64-bit millionths, so it wraps at about 9.2e12. Orders and transfers were each bounded at 1e12, but
their sums were not, and a fill can't be refused. Reading every sum of money found seven ways to a wrong limit:

| path | what happened |
| --- | --- |
| cash, through fills | Ten buys of 1e12 wrapped a debt into a credit. |
| one fill's cost | It was cut off at 1e12, so the rest was free. |
| a run, and opening cash | Each cut a debt off at 1e12 before adding the holdings, which overstated equity. |
| charges of fills with no token | Ten of the largest wrapped what the account holds to below zero. |
| deposits after a run that gave up | They were added to its "least limit" as if that were a real figure. |
| reports of fills far beyond their orders | Their debts wrapped a gateway's free budget into a credit. |
| the same at several gateways | Each debt was bounded, but the ledger's sum of them wrapped. We missed this at first. The sum is never stored, so it simply has 128 bits. |

## Options for cash

| option | why not |
| --- | --- |
| Saturate | Safe for a credit only. A debt that was cut off comes back as money when the positions are sold. |
| Saturate, and block the account for good | Safe, but a busted fill could never be undone. |
| 128 bits everywhere | It changes every stored format and the board's cache line, for amounts that no limit can use. |
| Keep 64 bits up to 4e12, and any more beside the books | Chosen. It is exact, and a checkpoint grows only if an account is that large. |

Holdings beyond 1e12 already get the least limit, so cash beyond 4e12 can't change a limit. Charges do
saturate, at 2e12: that is above every limit, and a run replaces them with the positions themselves.
