# A gateway's own late copy of an extension cut a confirmed lease short

**Fixed by [revisions](../lease-revisions.md), which replaced the fix below. Found by** an independent, model-run test of cut links, on real nodes.

**How it showed.** The link between two nodes was cut for 3 s. Through one of them a worker extended by 10 s and then by an hour, and got `ok` for both. After the heal 7 of 27 jobs went to another worker. Now none does, in two runs.

**Cause.** The gateway gave up on its first try, and repeated it through the third node. The kernel went on sending the first, and delivered it after the heal. An extension has no number, and this one lacked `onlyLengthens`, which was set only once a caller had gone.

**Fix.** `Settlements` sets that flag on every try. If the answer is `UNKNOWN`, one try goes without it, by the way that has just answered. If that is lost, the flag is back.
This covers HTTP, SQS, the Java client's leases by hand and the check of a polled job. A Java worker needs none of it, as it never asks for more than it did before. No message changes, and 0.3.0 knows the flag.

The second try could overtake a later extension of the same lease, as in one batch. So a refused extension that has a successor takes that one's answer.

**Cost.** A shortening takes one more round trip, and so does the answer `stale` to an extension. A shortening in one batch with the lease's completion may now be `stale`.

**What stays.** The try without the flag can be the one that is held up. The link must then fail within the round trip that follows an `UNKNOWN`, or that answer must itself come of a fault, such as a dispatcher that is silent towards its shard.
The lease must also be extended by more before the copy arrives. At cluster format 4 there is no flag, and a Java client of 0.3.0 sets it too seldom.

| Not taken | Why |
|---|---|
| Close a connection abortively | One that stays open, or a proxy, delivers late too |
| Number each client's extensions | A worker may turn to another gateway, and a shard would have to store the number |
| Answer `unknown` while such a try is astray | The caller sends it again, and the copy does the same harm |
| Let a shortening name the state that it was refused in | It would close the gap. But dispatchers and shards both need a new message and new state, which was too much to check before the release |

**Test.** `LateExtensionTest`, of which `norTheTryThatFollowsARefusal` failed until there were revisions. On real nodes, shortening and `stale` were checked over HTTP and SQS, before and after a node's death, also beside two nodes of 0.3.0.
