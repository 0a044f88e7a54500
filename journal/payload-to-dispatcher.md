# The payload to the dispatcher: send it, or refer to it

## The problem

In a cluster of three, the dispatcher's node holds a replica of every shard. For the two thirds of jobs whose shard it does not
lead, it receives the payload twice: once as a follower, and once from the relay.

## The options

- **Always send** the job. The dispatcher knows nothing of the log.
- **Send a reference:** [payload-to-dispatcher-reference.patch](payload-to-dispatcher-reference.patch), on commit c757fbf. A fresh
  job goes as its key alone. The dispatcher's node holds the feed until its replica has applied the job, and fills it in from up to
  32 MB of recent entries a shard. On a miss it drops the feed, and the round that follows pulls the jobs whole. Not built:
  references for pulled jobs, a bound on held feeds, and going back to payloads when the replica lags.

## Measurements

The first 39 s of `brownout-short.json` at scale 1 (45,000 jobs/s, with the slow database and the recovery from it). Three nodes and
the generators shared one otherwise idle 32-core virtual machine. The sides took turns, each run with a new seed.

| Sends | Seed | CPU µs a job | Loopback, GB | Enqueue p99 / p99.9, ms | Healthy wait p99 at 10-20 s / 20-38 s, ms | Worst type's p99, ms | Feeds dropped |
|---|---|---|---|---|---|---|---|
| Payload | 16890 | 208 | 21.5 | 2,301 / 2,735 | 2,050 / 262 | 2,855 | |
| Payload | 8378 | 179 | 21.5 | 17 / 56 | 29 / 20 | 93 | |
| Payload | 9703 | 176 | 21.5 | 24 / 192 | 24 / 67 | 251 | |
| Reference | 6221 | 181 | 18.9 | 24 / 52 | 33 / 27 | 86 | 783 |
| Reference | 11924 | 178 | 18.9 | 18 / 38 | 27 / 22 | 78 | 0 |
| Reference | 8354 | 171 | 18.8 | 16 / 33 | 26 / 17 | 622 | 2 |

The first run is void: the host held up the machine's cores for 79 core-seconds. The third missed the bound of 100 ms on enqueue
p99.9. The other four met every condition. Enqueue p99.9 was lower with references in every run, but two valid runs against three
are too few to credit that to them.

## What failed

All six runs ended with 1 to 5 jobs overdue, and so none passed. We had cut `drain_s` from 30 to 15, and a poison job's retries
alone wait 15 s. The overdue jobs that we saw were all sent in the last 6 s, which fits. None was lost.

## The choice

Always send. References take 12% off the bytes on the network, but the CPU a job does not move beyond the spread between runs.
For that they tie the dispatcher to the health of its node's replica: a follower with a slow disk would hold up jobs that a
majority has already saved. They also help less as a cluster grows, since a dispatcher's node then holds few of the shards.
Loopback has no bandwidth limit, so measure again if a three-node cluster is ever bound by its network.
