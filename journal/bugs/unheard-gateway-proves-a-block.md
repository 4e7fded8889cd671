# A dead gateway's last report proved its account full

**Found by** an outside test, on real processes.

**How it showed.** A client cancelled its bid through another gateway, and sent it again there. With nothing open, it got the final `no_headroom` for over a second.

**Cause.** Proofs summed every gateway's last report.

**Fix.** A report proves nothing once its gateway has not been heard for one and a half renewal periods. Accounts that were blocked by it are reviewed at once.

**Test.** `DoubtedOrder.OfAGatewayThatIsNotHeardProvesNoAccountFull`.

**Cost.** Such orders are refused, and not blocked. A block can still outlast the gateway by 150 ms.
