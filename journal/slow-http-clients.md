# Slow clients and the kill switch

## The problem

The kill switch is behind the console's HTTP server, and a request is read before its token is
checked. cpp-httplib serves connections from a fixed pool of threads and times each read, not the
request. So a client that sends a byte now and then keeps a thread for as long as it likes.

## Options, measured

`experiments/slow_clients` times one request while other connections each send a byte every 200 ms.
One run on a busy 32-core AMD EPYC virtual machine, where the library's pool has 31 threads:

| Slow clients | The library's listener, 2 s read timeout | A thread and a 2 s deadline for each connection |
| --- | --- | --- |
| 0 | 0.59 ms | 1.22 ms |
| 16 | 0.53 ms | 0.57 ms |
| 64 | no answer in 8 s | 0.62 ms |
| 250 | no answer in 8 s | 0.66 ms |
| 300 | no answer in 8 s | 503 in 0.19 ms |

## Decision

We accept connections ourselves, and hand the library's parser a stream that enforces the deadline
and the sizes. Starting a thread for each request does not show beside the noise, and a browser
makes three requests a second. An event loop would lift the limit of 256 connections, but it would
have to find the end of a request itself, which is a second HTTP parser. Past the limit the refusal
is at once, and the command line still works, since it talks to the ledger directly.

## What went wrong

- An overlong first line got no response at all. It was refused before it was counted as received,
  so it looked like one of the silent spare connections that browsers open. A test found it.
- The metrics were first written with prometheus-cpp. Debian's development package depends on the
  civetweb server and libcurl's headers, which is a lot to install for one serializer. The text
  format is about fifty lines here, and `promtool check metrics` (2.42) accepts it.
