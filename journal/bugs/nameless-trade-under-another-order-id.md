# A nameless trade under another of its order's OrderIDs stops the account

**Found by** an outside test, and a review.

**How it showed.** The venue's drop copy has no ClOrdIDs, and it gives an amended order a new OrderID. A fill came there ahead of the order's answer, the order was
amended, and a reset of the order session lost that session's copy of the fill. The position was right, but the order waited for its fills with an alert, its
account stayed stopped, and its client never heard of the fill. At such a venue a reset can also leave a bust under the new OrderID held as "not known".

**Cause.** A [kept fill](nameless-fill-after-lost-answer.md) is claimed only under the OrderID of the status that counts it, and a ticket keeps one OrderID.

**Fix.** None. Keeping those fills mended the case of an OrderID that stays or is the amend's. For the rest a ticket would have to keep its former OrderIDs, or claim its fills at each
answer. Neither has been tried. `venue end` frees the account, and a held bust needs `correct` and `venue dismiss`.

**Test.** `NamelessFillOfALostAnswer.ReachesItsOrderThoughAnAmendHasChangedItsOrderId`, expected to fail. The bust has no test.

**Cost.** None.
