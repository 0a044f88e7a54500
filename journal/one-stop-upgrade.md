# Serving only format 7, after one stop

## The problem

0.4.0 served formats 5 and 6, so that it could be rolled to. That took some forty checks of the format, and five listed bugs lived only on their older side. The fixes of 0.5.0 change what dispatchers, shards and workers say to each other. Serving format 6 as well would have kept each of those bugs "below format 7", with its mechanism.

So 0.5.0 serves one format, and opens every older one. Users lose the rolling upgrade and the rollback, this once.

## Keeping the releases apart

| Option | Outcome |
|---|---|
| Screen an old node's votes and entries, and take its other messages, as 0.4.0 did for format 4 | Deleted. It needs every other message to stay readable, and it [could stall](bugs/old-leader-holds-up-mistaken-roll.md) all the same |
| A new protocol version for everybody | Every Java producer would have to be deployed within the stop |
| A list of the messages that an old client may not send | Each later change of a message would have to remember that list |
| **A new version, and a list of the five messages that an old client may send** | Built, in `ProtocolVersions`. `producer.txt` pins them and their replies |

**A wrong guess: that only requests need a refusal.** The first version dropped an old client's other messages. A subscription is one of those, so a real worker of 0.4.0 waited in silence. Every message is now answered by its first number, and the worker stops with the reason.
Ending the connection was not tried, as a producer may share it.

A mistaken roll is then only a partition. With one node of three upgraded the other two go on. With two, nothing serves until the third follows or both go back: the returning-replica rule needs the old node's answer, and to take that would be a second, older protocol.

**Putting a node back broke once.** The new clock stored a new field as soon as the node started, and the old release then refused its own directory. The script's `mistaken-roll-undone` found it. Neither the time nor the history is stored before the format is raised.

## What the stop costs

`scripts/check-upgrades.py OLD one-stop` ran three nodes and the old release's three clients on four cores, with jobs in every state. Each client sent up to 50 jobs a second. Times are in seconds.

| From | To | SIGTERM until all are ready | Longest gap in enqueues | Longest gap in starts |
|---|---|---|---|---|
| 18d105af | 28d14355 | 11.7 | 7.7 | 10.5 |
| 18d105af | 713904a9 | 11.6 | 8.3 | 10.9 |
| e3d323c4 | 713904a9 | 11.8 | 8.3 | 11.1 |
| 18d105af | 4f159b9f | 12.7 | 9.1 | 11.9 |

The old nodes take 3 s to stop, as each tries to hand over to another that is stopping too. Three JVMs then start side by side in about 5 s, and the format is raised within a second of that. No backlog larger than the script's 3,000 jobs was timed. The script's other five checks passed from both releases at 380bbb9d.

## An outside check

A second script ran three nodes with tokens, jobs in every state, SQS queues and schedules in nine zones. That release's clients and boto3 ran across each stop. Four cores were shared with other runs, so the times say little.

| From | How | Result |
|---|---|---|
| 0.4.0 | One stop; a roll that was undone and then finished; a member whose disk was lost | Nothing changed or lost, and no client call failed |
| 0.3.0 and 0.2.0 | One stop, for 0.3.0 by SIGKILL | The same, but for `skipped`, below |

In a first run with the lost member its replacement took 55 s, and three calls timed out. The sources had just been edited, so the launcher had a build to do. From a current build it took 6 s.

`scripts/rolling-upgrade` ran twice from this release to itself, at a twentieth of its rate. Both times it lost no job and `chaos` passed, but the bench was void and missed both limits on time. The slowest enqueue took 20 s beside a compile, and 8 s without.

## Dead letters from before format 6

Those formats did not mark a letter whose ID a later job took or whose payload it replaced, and that job may have left no trace.

| Option | Outcome |
|---|---|
| Treat them like any letter | A bulk redrive [can start a replaced payload](bugs/redrive-starts-replaced-payload.md) |
| Skip a letter only if a later record has its ID | Needs no stored time, but misses a later job that has completed |
| **Keep the time at which the cluster left those formats** | Built. An earlier letter holds no ID, and is redriven only by its key. A backup carries the time, and one of 0.3.0 counts as from before it |

The cost is that a bulk redrive skips every such letter, though few were replaced. The rule cannot reach a cluster that 0.4.0 raised, as that kept no time. Doubting all of 0.4.0's letters for their sake was rejected.
Its record of used queues has times from format 6 only, but they are no substitute: a cluster that was founded at 6 has the same, and a deleted queue's time goes.

No narrower rule was found. A plain enqueue can be replaced by a later `run_again`, even under a generated ID, so nothing in the letter clears it.

**`skipped` was lost wherever there are tokens.** An upgrade from 0.3.0 on real nodes answered a redrive with a count of 0 and nothing else. The guard rebuilt each page without that field, which also carries a backup's count of damaged results.

## What the next release needs

Raising and holding a format stay. `FormatTest` runs them with nodes that serve two formats.

The simulator's held and raised seeds went, as there is nothing to hold. So did `LastRelease`, which failed a held run on any value that the last release could not decode. A release that is to be rolled to should take both from 18d105af.
