# A removal names what its caller saw

## The problem

A purge that a proxy had held up deleted 100 of 100 jobs that were saved after its retry had succeeded. [No node can tell such a copy from a new request](bugs/delayed-http-copy-looks-new.md), and the guards that tried to [refused good requests](bugs/abandoned-request-guards-refuse-too-much.md).

So a purge or deletion must name keys or an end, `to_ms`. The end that we supply must cover every job so far, and none that is saved after the purge is confirmed. But each leader gives jobs their times by its own clock, and two may differ by 500 ms.

## Options

Only the last was built.

| Where the bound comes from | Why not |
|---|---|
| The caller's or the gateway's clock | A slow one misses jobs that were just saved, and a fast one covers later ones |
| That plus 500 ms, and a wait of 500 ms more before the reply | Right, and needs nothing of shards. But every purge takes a second, and covers jobs that its caller never saw |
| Each shard's next sequence number | Needs no clock. But a job dies under its old number, so a late deletion would take newer dead letters, and the value grows with the shards |
| The latest of all nodes' times, from the statistics | Misses a leader that has just died, or whose clock has stepped back. It serves at cluster format 4, where a leader may not know the new request |
| **The latest of the leaders' own answers** | Chosen |

## How a shard keeps its word

- A leader answers with its time plus 2 ms, once that has come. In its first 500 ms it adds the rest of those, for its predecessor's clock.
- A step waits until the leader's time has reached the bound, and logs that. The next leader's clock, or a split's child's, stands still until it has caught up. So does one that steps back by up to a second.
- The gateway waits out a caller's own `to_ms`, by up to 10 s. Waiting at the shard would hold up the gateway's other requests.
- A redrive, a move and a new payload each give a job a new time, and a dead letter goes by its death. So a late copy spares those too.

An SQS `PurgeQueue` can name no bound. The gateway takes one, and each shard keeps the earliest that it has heard under the SDK's name for the call. That also covers a proxy's repeat of one try, which the numbers of tries could not.

## Cost

Over HTTP, with the refusal's round trip, on three nodes that shared four cores of a busy machine. Three alternating runs, each the median of its last four or five purges:

| Jobs | 18101d19 | 529cfce6 |
|---|---|---|
| 10 | 10, 7 and 16 ms | 31, 22 and 22 ms |
| 100,000 | 0.50, 0.38 and 0.51 s | 0.56, 0.37 and 0.50 s |

The first two purges of a new cluster took 0.3 to 0.5 s each. While one shard has no leader, [the cluster gives no bound](bugs/leaderless-shard-stops-bulk-changes.md).

## Wrong guesses

- The first version left out jobs whose times were far ahead, as after a clock was put right or a restore. No bound could cover them, though a dry run counted them. They now count as of when their leader came by them.
- The Java client keeps the bound in its cursor, and at first did so as an advisory extension. `HeldFormatTest` objected, which looked like a false alarm. But 18101d19 skips those only in messages, and refused a redrive's cursor in a real mixed cluster. Cursors over HTTP now hold no bound.

## A bound is also a place

A restored or salvaged job keeps its times, so [a late copy took it](bugs/late-purge-deletes-restored-jobs.md). And if the cluster's time went back by over a second, new jobs fell within an earlier bound. Only the last of these options was built.

| Option | Why not |
|---|---|
| Give restored jobs new times | Merges, expiry and due order go by the old ones |
| Log one job number with the latest bound | Every later purge of "older than a day" would miss the restored jobs |
| Log a job number with each bound | A job dies under its old number, so a late deletion would still take it after a clock went back |
| **Log a `Reach` for each request** | Chosen |

A `Reach` is named by a hash of the request, and holds the numbers that it may still touch. The upper end is the shard's next number when the cluster gave the bound, or when the request first came if the bound is the caller's own.
The lower end follows a removal's steps, so each job is passed once, and the copy of a removal that has succeeded touches nothing at all. An SQS purge is named by its SDK's call, so its copy is now known for longer than five minutes.

A shard keeps its last 2,048, which is at least 1,024 requests. An older request goes by times alone.
