# Exact dedup lives in the log; dispatch only dedups deliveries

## The problem

An ID must be a duplicate for as long as its job is unfinished, with up to 144 million jobs waiting. Dispatch memory holds about
50,000 of them. A queue that dedups in its dispatch tier, as Slack's did with Redis, forgets exactly when it is needed: in a backlog,
when producers time out and repeat themselves.

## What was chosen

The shard that owns the ID's hash decides, in the same order as it adds and finishes jobs. The dispatcher only drops a second copy of
a job that it holds, by number.

- **Hot jobs** are in a hash map by whole ID.
- **Cold jobs** have an index row keyed by hash *and number*, with the whole ID in its value. The obvious key, the ID alone, was
  dropped: several dead jobs may share an ID, and deleting an old job's row could delete its successor's, so each delete would need
  a read first.
- **Whether a row still counts** is decided by the bitmap in memory, so rows can be deleted late and in batches.

A wrong guess: that with no backlog the index would be empty and cost nothing. Any real workload has a few delayed or dead jobs, so
every enqueue would go to another thread and back. The first fix kept the exact hashes in memory while a shard had under
65,536. It gave up in just the case that matters: at 10 million keys a RocksDB miss measured 5 to 8 us, plus two thread hand-offs. A Bloom
filter of about a byte a job, kept only on the leader, works at every depth, so it replaced that.

## A remembered ID came back with the clock

A finished job leaves a stand-in that holds its ID until a time on the wall clock, and a janitor removes it some time after. In simulator seed 6000584 a stand-in
expired, a new job took the ID, and the clock then went back, so the stand-in answered for the ID again. We had taken expiry for a one-way step.
Admitting a job now finishes the ID's stand-ins in the same entry, and among several holders the unfinished one, or else the latest, answers.

## Resends are a different question

Most jobs finish in milliseconds, before a client notices that a reply was lost. The ID is then free, and the resend would be a
second job. So a shard also remembers each sender's saved serial numbers. A single high-water mark is smaller but wrong: serial 5 may be
lost or refused while 6 is saved. Each request instead carries the lowest serial that still awaits an answer, and the mark keeps
the saved ones from there up. Its size is the sender's window, whatever the rate.
