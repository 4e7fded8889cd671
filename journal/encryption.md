# Encryption

## The problem

Nodes proved the secret when they connected, and then spoke in the clear. Whoever could alter a packet could forge a budget,
and a FIX password or an operator's token could be read off the network. The cure must not cost an operator a
certificate for each of a hundred nodes, or the check its microseconds.

## Choices

| Question | Chosen | Not chosen, and not built |
| --- | --- | --- |
| What proves a node | A TLS 1.3 pre-shared key from the secret and both greetings, with a fresh key exchange | Certificates: they bring host names and clocks into it, and prove no more, as every node holds the secret |
| When TLS starts | After our own handshake, at one more round trip | At the first byte: two releases could no longer name each other's versions, and strangers would reach OpenSSL on a ledger's only thread |
| What proves a gateway to `headroom::Client` | The client's own secret, as a pre-shared key | A certificate: a new option, and a new file on every client's machine |
| What proves it to FIX engines and browsers | A P-256 certificate from an authority that the secret gives, or the firm's own | Ed25519, as for etcd: browsers don't take it |
| Who owns the socket | We do, and OpenSSL works on two queues | OpenSSL: a system call for each record, SIGPIPE in a program that embeds us, and bytes that wait where `epoll` can't see them |
| Who does a client's handshake | A thread of its own | The check thread: one handshake costs it 4 to 40 times an order's whole 50 us |
| Encryption in the kernel | No | It needs a module and an OpenSSL built for it, and most of a small send's cost is the system call |

## What it costs

`experiment_tls`, over loopback TCP on a 32-core AMD EPYC virtual machine that other work kept overloaded. Each figure is the
median of nine alternating rounds, and the ranges cover three runs. The cipher is AES-128-GCM.

| | Plain | TLS | Added |
| --- | --- | --- | --- |
| Round trip of 100 bytes, us | 11.5 to 15.7 | 14.4 to 20.6 | 2.9 to 4.9 |
| CPU of both ends for one send of 100 bytes, us | 6.8 to 8.2 | 8.6 to 10.8 | 1.8 to 2.6 |
| The same for 800 bytes | 7.6 to 8.2 | 10.0 to 11.5 | 2.3 to 3.2 |
| The same for 6,400 bytes | 7.6 to 8.4 | 12.8 to 15.2 | 5.0 to 6.8 |
| Bulk on one link, MB/s | 3,400 to 5,100 | 1,000 to 1,500 | |

A node [sends once for each peer and turn](transport.md#one-send-for-each-peer-and-turn), so with 64 frames in a send each pays about 0.1 us.
A node that is bound by small sends needs about 30% more CPU for them. The figures of [separate machines](separate-machines.md) were
taken without TLS, and have not been repeated.

Through a whole gateway, `ways_in` with 300 samples ran twice each way on that host. It shows that floods get through, and little more:

| | Median answer, plain | TLS | Approvals a second, plain | TLS |
| --- | --- | --- | --- | --- |
| Binary | 17 and 21 us | 28 and 30 us | 294,000 and 388,000 | 370,000 and 482,000 |
| FIX | 27 and 38 us | 30 and 39 us | 32,000 and 44,000 | 30,000 and 46,000 |

With TLS forced onto every loopback link, a small `bench chaos --sockets` (4 gateways, 130,000 orders) had a clean audit.

## Wrong guesses

- **That a handshake's cost is ours to choose.** We measured 1.7 to 2.0 ms, and a profile showed nearly all of it in big-number
  arithmetic: that host's `openssl.cnf` prefers P-384. With OpenSSL's own defaults it was 134 us by key and 194 us by certificate. A
  firm's policy should bind us too, so we don't override it. On such a host, a node that 60 gateways dial at once spends about 0.1 s on them.
- **That OpenSSL's verdict on the certificate explains a failure.** A connection by key has a bad verdict from the start, so an altered record
  was first reported as a bad certificate.
