# A restriction was lost to a rename that was only a guess

**Found by:** an outside test.

**How it showed:** One night's files called a restricted stock by a wrong symbol. The next night's listed the
right one, which then traded.

**Cause:** The restriction went with the id, and the old symbol came back as a new stock.

**Fix:** The revision says which renames were guessed. Whatever is next listed under such an old symbol is
restricted too, while the renamed stock is.

**Test:** `Night.ARenameThatWasAGuessLeavesTheOldSymbolRestricted`.

**Cost:** Another company that gets the symbol needs an `unrestrict`.
