# Bulk operations over HTTP keep no state on a node

## Problem

A redrive or purge may touch tens of millions of jobs at a set rate. It needs progress and a way to stop, and any node must take any request.

## Options

Only the last was built; the others fell on paper.

| Option | Why not |
|---|---|
| A background operation with an ID, held by the node that took it | `GET` and `DELETE` on it fail behind a load balancer, and it dies silently with its node |
| The same, recorded in the control group | Needs an owner, failover and garbage collection, and stops working when the control group is down |
| One reply that streams progress lines | Proxies buffer it, the status is sent before the result is known, and it cannot be resumed |
| **A time budget and a cursor** | The caller has to stay and loop |

## Choice

The Java client already takes a sweep in bounded steps whose whole state is a cursor. HTTP hands that cursor out. With no `run_ms` a request runs to its end,
so the simple case is one `curl`. Hanging up stops it, which is what someone who presses Ctrl-C on a purge expects.

The client's `stop()` cuts short the rest between two steps. A caller that looped with a small `run_ms` would then exceed its rate, so the gateway
rests for the remainder before it replies.
