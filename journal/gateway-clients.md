# One client for a gateway, or one for each event loop

## Problem

SQS with batches of ten has to carry 45,000 jobs/s of 5 KB on three nodes. The first gateway had one Java client for each token. It reached 49,000 and 54,000
flat out, and one of two runs at 45,000 fell behind (34,758 done a second, p99 enqueue 1.4 s).

A client's futures complete on its own thread. A send first asks for the cached map, so the checks and the MD5 of every message ran on that one thread, along with all
the client's encoding.

## Options

The guess behind a single client was that its larger batches would cost the nodes less. Both were built, and run alternately with `HttpLoad … sqs 10 5000 0 4`
on 18 cores, generator included, while the machine's other cores were busy.

| Design | Jobs/s | Server CPU a job |
|---|---|---|
| One client ([patch](gateway-clients.patch)) | 59,423; 62,102 | 225; 192 µs |
| **One for each event loop** | 74,335; 75,701 | 164; 163 µs |

The guess was wrong: a request that stays on one thread saves more than smaller batches cost. The price is up to eight times as many connections from each gateway.

## What is left

In a profile at 63,000 jobs/s, the gateway's threads had 60% of a node's samples. Of those, 28% were the two MD5s that SDKs demand, and 13% Jackson's reading and
writing of bodies. A hand-written string scanner could win only part of the latter, and was not tried.

Small enqueues were later [gathered in one client](single-jobs.md) after all, once their checks stayed on the loop that read them.
