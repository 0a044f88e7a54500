# Bounding the memory of HTTP requests

## Problem

A request may be 16 MB, a node may have a 160 MB heap, and a valid enqueue may wait but is never refused for memory. Polls and outcomes must not
wait behind enqueues, since they are what frees the disk.

## Options

| Option | Verdict |
|---|---|
| Netty's `HttpObjectAggregator` | Bounds each request and not their sum. Not built |
| Reserve `Content-Length` before reading | A few callers that declare 16 MB and send slowly hold the whole budget, and a chunked body has no length. Not built |
| **Charge bytes as they arrive, and stop reading when the budget is spent** | Half-read bodies can fill the budget with none able to finish, so one request at a time may overdraw |

Enqueues, outcomes and everything else each have a budget.

## What the first version got wrong

It charged only the body's bytes, and gave them back when the cluster answered. On a node with 384 MB in all, 24 simultaneous requests of 16 MB were
all saved, so the design looked right. The failure came from small requests. `{"jobs":[{},{},…]}` with 100,000 items is 300 KB, and its reply is 9 MB.
Of 30 at once, 6 were answered. The others ran out of direct memory while their reply buffers doubled, leaked those buffers, and hung.

Now the charge includes 320 bytes for each `{` and 48 for each `:` in the body, it lasts until the reply has left, and replies are built in 32 KB pieces.
Counting punctuation overcharges payloads that are themselves JSON, which only lets fewer of them in at once. Charging exactly, after parsing, comes too late:
every body that was already admitted would be parsed anyway. `HttpLimitsTest` keeps these cases.

## Left as it is

A poll gives its charge back once it has been read, because an overdraft held for a 20-second wait would stall other polls. The lists of types of waiting polls
are therefore bounded only by the limit on connections.

The budgets were later [divided](bugs/slow-producer-stops-http.md), so that a slow sender holds up nobody.
