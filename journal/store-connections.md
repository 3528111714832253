# Connections to the store

## Problem

With 180 workers and 50 cold loads a second, the store's process used a whole core while it sent 15 MB/s, and the first 1,100 loads
of the pool had 10,000 connections reset. Every fetch opened four connections with mutual TLS, also for an artifact of 80 KB. A process
does its handshakes on one thread and closes the connections beyond its limit, so the store could serve only some tens of fetches a second.

## Design

| Option | Assessment |
|---|---|
| **One connection for each MiB, up to the store's count** | A small artifact needs one handshake instead of four |
| **A worker keeps two idle connections for 30 s** | A worker that loads at least that often needs none. Two for each of 4,000 workers are half of the store's limit |
| TLS session resumption | Not built. It still costs a key exchange and two round trips |
| More handshake threads in the store | Not built. It leaves the workers' half of the cost, beside the reserved slots |

A reused connection may have been closed, or its host may be gone. If it closes or stays silent for a second before its first reply, the fetch
repeats its request on a new connection and counts no failure. Otherwise a restarted store would be avoided for 30 s, and a lost one would cost the
10 s of a silent connection.
