# A removed gateway's orders could not be cancelled by id

**Found by:** an outside test.

**How it showed:** `order cancel`, `order status` and `kill gateway 2 --cancel` said that the file had no such
gateway, and its order stayed live.

**Cause:** Each took the present count of gateways for all that there had ever been.

**Fix:** `order` goes to another gateway. `kill` knows a gateway by its revoked key, which a removal leaves.

**Test:** None in the repository.

**Cost:** None.
