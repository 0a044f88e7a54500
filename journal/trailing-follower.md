# The third copy of a job that is already done

## The problem

Flat out, Tidewater wrote 3.07 bytes to disk for each byte of payload, and the disk was about as full as bare replication made it. No tuning
could then double Kafka. Yet a commit needs two copies of three, and nearly every job has finished within tens of milliseconds. The third copy
was mostly written for jobs that nobody would ever read.

## The options

- **Two replicas and a witness.** It saves a third for good, but a backlog would have two copies, and losing a node would need a copy of the whole backlog before
  the next fault. Not built. The spare now [owes payloads](owed-payloads.md) while its disk is the limit.
- **Erasure coding.** Less still to write, but a commit would need every node or a second mode, and a new leader would have to fetch before it relays. Not built.
- **Let the spare follower trail, and leave out what has finished.** Built. Every unfinished job still reaches three disks, 80 ms later.

## Why it is safe

Entries are [blind writes](blind-write-log.md), so an entry without job n leads to the same state once "job n is gone" has been applied. The leader abridges only applied
entries, against its applied state, so that later entry is committed. A follower with the abridged entry and without the later one cannot be elected, as a majority has a longer log. It can after `accept-risk`, which [was missed](bugs/survivors-edited-jobs-never-run.md).
An abridged entry still uses up its jobs' numbers. The simulator catches both ways of getting this wrong: leaving out a live job (seed 0), and reusing the numbers (seed 1).

One thing did break: an index and a term no longer name one string of bytes, so a read-back from the log now checks the entry's place as well.

## What it took to keep latency

A commit used to take the faster of two followers, and now waits for one.

- The needed follower is the next by number, so every node is spared as often as the others.
- Trailing stops for 40 ms as soon as that follower takes over twice the spare one's round trip plus 3 ms, or reports trouble.
- It does not start on a quiet log, and rests for 0.2 to 2 s when it saves under an eighth, as under a backlog. The first version always rested for 2 s. One slow moment
  then brought the full load back for long enough to cause the next.

## Measurements

The peers' harness flat out, on 22 cores of a machine whose other 10 were busy. Single runs. Kafka did 85,500 jobs/s there.

| | Jobs/s | Written a payload byte |
|---|---|---|
| c0f6605 | 115,800 | 3.07 |
| Trailing alone | 97,000 to 104,000 | |
| With [huge pages](log-writes.md#huge-pages-after-all) and a [faster codec](record-codec.md) | 173,100, 161,700, 146,900, 140,300 | 2.1 to 2.3 |

Alone it was slower, which we had not expected. The limit on that machine was each node's one log writer and not the disk, and commits no longer had a faster follower to choose.
