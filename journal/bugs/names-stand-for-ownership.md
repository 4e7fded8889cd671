# Names and today's permit stood for the ownership of orders

**Found by** an outside test.

**How it showed.** A FIX mass cancel reported success and left the orders of a renamed account, or of one that had left the login. Such an order also traded after its
ExpireTime. And a login went on trading an account that had lost its listed name.

**Cause.** Tickets were matched by the account's name, the gateway's own cancels went through the present permit, and the permit never forgot a match.

**Fix.** Tickets are matched by id. A sender may cancel its own orders, and the approval's record proves it the sender for an inquiry or a Follow. A permit
forgets its matches whenever the reference data changes.

**Test.** `FixRequests.AnOrderIsReachedUnderItsAccountsNewName`, `FixRequests.OrdersExpireAndAreCancelledOnceTheirAccountHasLeftTheLogin`,
`Permits.AListedNameMeansItsPresentHolder`, `Inquests.ALoginThatLacksTheAccountHearsOnlyOfWhatItSent`.

**Cost.** A binary Cancel has no order id to find the record by. So after the order's gateway has ended, it still needs the account.
