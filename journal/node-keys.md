# A key for each node

## The problem

Every node, embedded gateway and command held the one secret, and named itself in its Hello. A trading program with an embedded gateway could so deposit money, grant itself
budget or overwrite a shard's journal.

## Options

| Option | Verdict |
| --- | --- |
| The centre keeps the secret, and a gateway gets a key derived from it | It needs no public keys. But two gateways, which talk during a mass cancel, would share none, and a risk worker that runs a firm's program could still be anyone. |
| TLS client certificates | Shared memory and datagrams have no TLS, and a stranger's bytes would reach OpenSSL's parser. |
| A list of public keys in the cluster file | Adding a gateway would need every node to restart. |
| **A fixed-size certificate, signed with Ed25519, for an X25519 key** | Chosen. Each pair works out a secret, which takes the cluster's place in the old handshake, in TLS and in the datagrams. A message needs no more cryptography than before, and a loop remembers each peer's secret. |

Keys are derived from the secret, the holder's name and a generation. So a machine with the secret needs no files, and old clusters start as they are.

## Rights

One pure function, `rights::may_send`, judges each frame by its type and its first fields, before any node sees it. Checks in each handler were the alternative, and the next
handler would have lacked one. A gateway has a list of what it may send, so a new message is refused until it is added.

A process's tools were the trap: look-ups and FIX sessions connect as tools, which any node may be. Rights therefore go by the certificate's holder, and not by the name in the Hello.

## Revocation

A revocation is signed by the authority whose key it ends, so anyone may pass it on, and the set only grows. That needs no agreement, and works while the keepers or etcd are down. A shard's journal would
not have reached keepers, relays or exchanges. A node on an empty disk accepts a revoked key until its first honest peer has spoken. A keeper does not count before that, and a ledger does not lead.
A key's file has the revocations that were known at its issue, so that gap is left only to a machine that gets an old copy of its key. Closing it would make every node wait for a peer before it took any call.

A change of secret usually takes three rounds of restarts: trust the new, use the new, drop the old. Here the old authority endorses the new one, which saves the first, and then revokes all its own keys, which saves the last.

## etcd

etcd has one login for all. Its own roles would have to be set up again each time that the members found an empty store. Entries are signed instead, so the worst that a stolen login does is to delete them, or put back old ones.
Gateways have since been given [logins of their own](bugs/gateway-key-disrupts-others.md).

## Not done

A gateway on a machine that has the secret is named by `status`, and not refused. Refusing it would stop every cluster that followed the last release's manual.
