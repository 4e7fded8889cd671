# A load in parts did not give the books of a whole one

**Found by:** an outside test.

**How it showed:** A new client had 139,761 where the files said 100,000. A change that was killed and given
again left 40,001 options at an old scan range, or needed `--confirm` for its own split. Another clearer's
load let the day open on a half-done one. A half-done load exited with 1, which says that nothing changed.

**Cause:** A shard turned a new account's equity into cash before its options had their new volatilities. A
repeat was planned from half-changed books. Any load cleared the mark of an unfinished one, which only the
tool looked at.

**Fix:** The sender restates a new account's equity for the contracts of the first part. A stock's range
follows its options'. The books keep an unfinished change with the digest of its files. The same files resume
it: they infer no split, dividend or rename again, and are checked only against what has come since. Other
files need `--confirm`, and shard 0 refuses `open-day`. A part that is overtaken is planned again, and a
change that stays half done exits with 4. Staging all parts was rejected, as applying them in one turn is what
parts avoid. So was saving the plan, as a split in between would make it wrong.

**Test:** `Parts.ALoadGivesTheSameBooksWholeInPartsOrCutShortAndGivenAgain`,
`Parts.ALoadThatIsGivenAgainStillSeesWhatHasComeSince`, `ChangeInParts.*`.

**Cost:** If another change of the books comes between the two tries, the second has every check again, and
may need `--confirm`.
