# Kills of logins and traders that did not bind

**Found by** an outside test.

**How it showed.** A killed login's waiting order was approved after "in force everywhere". That login could log on to a gateway that restarted while the ledgers were
down. A trader whose name was padded could not be killed. And a killed trader's order, amended under another name, got `approve` before its rejection.

**Cause.** The permit was tested only when an order arrived. No rules were taken for no kill. Only the operator's text was trimmed. The check sees only an
amend's own trader.

**Fix.** The check asks the switchboard again before it approves an order that has waited. That also covers a changed secret and a shorter list of accounts. A Logon
waits until some shard has been heard. Remembering the kills on disk was considered, but would miss one given while the gateway was down. One function gives a
trader's name its form. The switchboard keeps each order's trader, and blocks the amend.

**Test.** `Switchboards.AnOrderThatWaitsDoesNotOutlastItsSendersRight`, `Switchboards.AKilledTradersOrderIsNotAmendedUnderAnyName`,
`FixRequests.ALogonWaitsUntilTheGatewayKnowsWhoIsKilled`.

**Cost.** A gateway that starts while every ledger is down takes no Logon. An open order takes 24 bytes more.
