# A name changes only on somebody's word

## The problem

Outside tests showed a load guessing in both directions.

- A spreadsheet turned accounts 0042 and 0043 into 42 and 43. The load opened two new accounts: the firm had 300,000 for 150,000, and a killed client traded.
- The only holder of a stock tendered it for as many shares of another. The load took that for a rename, so another client's bid became a bid for the second company.
- A restricted stock got a new symbol while its old one stayed in the files. The restriction stayed with the old symbol.

The files of a rename and of a tender can be the same to the byte, so no better guess exists.

## Options

| Option | Outcome |
| --- | --- |
| Match by ISIN or a client number | Right, but the books keep neither, many files lack them, and an ISIN changes with some renames. Not built. |
| Never rename, and copy the rules to the new stock | Needs a new field in every stored revision. The old symbol, which no source prices any more, would also hold up a restarted feed. Not built. |
| Ask about a new account only if it resembles a missing one | A new number that comes with a deposit, or with a client split in two, resembles nothing. Kept only for closed accounts, which are missing for good. |
| Ask whenever a symbol is new and another is missing | Clearers list only what is held, so that is every night. |
| Let the files say it, and ask where the books show a sign | Chosen. |

The sign for a stock is that positions have moved with no trade that the books know of. They have every fill, so an ordinary night has none. The sign for an account is that one which has
something is missing, and a clearer lists all of those.

## What remains

- A firm with several clearers, each of which leaves out the others' accounts, is asked about each new client. `former_account` with the client's own name, or an `import` beforehand, answers that.
- One rename is still made unasked: of a wholly restricted stock whose holders, sector and price are unchanged. A refused load would keep the whole firm on yesterday's books, and a wrong rename
  here moves no order and allows none. If it was wrong and later files list the old symbol again, that comes as a new stock with no restriction.
- A stock that nobody holds shows no sign, unless it has rules and only its spelling changes.

Tests: `tests/days/identity_test.cpp`.
