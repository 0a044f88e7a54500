# A shard's log holds decisions, not commands

## The problem

Four things each need a consistent picture of a shard that may hold 50 million jobs and takes 50,000 changes a second: a
checkpoint, a replica's catch-up, a split, and dedup on followers. In the usual Raft arrangement an entry is a command ("enqueue
this unless its ID is live") that every replica evaluates. That needs an exact snapshot at one index, and it makes each follower
look up every ID on disk before it can apply the next entry. The index spike put a miss at 2 to 5 us when cached and at 663 us when
the filters outgrow the cache: three times over, on the thread that must not wait.

## Options

These were compared on paper; only the last was built.

1. **Commands, with exact snapshots.** Needs copy-on-write state or a pause, and a log that is kept for as long as a snapshot takes
   to send. 240 GB at 200 MB/s is 20 minutes, and the write-ahead log holds 8 seconds.
2. **A retry rewrites the job under a new number.** Cold jobs would be wholly immutable, and catch-up a bitmap difference. But a lease
   renewal would copy a 1 MiB payload every few seconds, a retry would need disk at quota, and a late completion would name a job
   that no longer exists.
3. **The design's first sketch: jump the replica's log forward, then backfill while following it.** Working through elections showed a
   trap. The half-filled replica has the longest log but must not lead, so it needs its own voting rule, a persistent "missing"
   bitmap, and a version on every status to order pages against live entries.
4. **Decisions as blind writes.** The leader decides everything. An entry says "add n", "n has this status" or "n is gone". The last
   write wins, "gone" is final, and numbers are never reused.

## Why the fourth

Replaying entries from index C over a state in which each job is as of C *or later* ends in the right state. So:

- A checkpoint spills old jobs as they are now, and records an older index. Nothing pauses.
- Catch-up walks the leader's live state page by page, then replays from where the walk began. Raft sees a replica that is merely
  behind, and an abandoned walk leaves nothing to undo. If the log has moved on again, the next walk costs only the difference.
- A split is the same walk with a hash filter, proposed to the child's log. It shares `PageSource` and `Pass` with catch-up.
- Followers never read the disk to apply.

The price is that the leader needs a speculative view (`Proposals`), and that every reply waits for an entry proposed after its
decision. That wait is also exactly what stops a deposed leader from answering `duplicate`, so no separate read check exists.

Catch-up converges only if a walk gets shorter than the log's span, so jobs must be copied faster than the backlog grows.

## Readers against checkpoints

Three races looked separate at first: a dedup look-up that misses a job moving from memory to the index, a scan that returns a status
which was just replaced, and a read of a file being deleted. The first idea was a version counter and a retry for each, which can
starve on a slow disk. All three went to one mechanism, `ReadGate`: after its index write, a checkpoint waits for older reads before
it changes memory, and again before it deletes anything.
