# An order that `send_through` never releases stays charged (open)

**Found by** a review.

**How it shows.** The order is open and charged until its caller releases it, and only then rejected.

**Cause.** Only an exchange rejects an order, and this one has reached none.

**Tried, and undone.** The gateway sent it on as withdrawn after half a lease term. FIX orders wait in the same place for their save. With the keepers down, the exchange then rejected orders that no session had saved, and after a crash their clients were told that they had never left. `promises` failed on that in two of five runs on busy cores.

**Left to try.** End it in the gateway, as a cancel does.

**Test.** `Holdbacks.KnownIssueWhatIsNeverLetGoFreesItsCharge`, which is expected to fail.
