# Every node and command holds the one secret (open)

**Found by:** a review.

**How it shows:** an embedded gateway, a feed or a command line can connect as any node, and act as any operator.

**Why there is no fix in this design:** the handshake, TLS, the datagrams and the certificates are all symmetric in that
secret. Keys derived for each role don't help, since whoever checks such a key can also make it, and gateways must check
ledgers. It takes a key pair for each node, an authority that is kept off the nodes, and a table of which role may send
which message. Operators would need keys of their own too, as commands write to the ledger directly. That changes how
every cluster is set up, and was not attempted.

A binary client's secret is a TLS pre-shared key, so a listener can test guesses at it. Only a password-authenticated
key exchange would end that, and OpenSSL's TLS 1.3 has none. The 128 random bits that `up` writes can't be guessed; a
secret chosen by hand need only have 16 characters.

**Test:** `KnownIssues.AGatewayDoesNotHoldTheKeyOfAKeeper`, which is expected to fail.
