# Where is a job's life defined?

## The problem

Each pass of testing found about 40 new bugs, and the rate did not fall. A model-run review of 18101d19 traced many to one cause: no one place said what a job's states were.
A `Status` had four, and hid the rest in other fields. A lease of -1 meant snoozed, a time of 2^62 - 1 begun, the error `cancelled` a freed ID, and "remembered for ever" a later payload.
`Settlement` mixed reads, decisions, proposals and replies. Each way of ending had to remember the job's later payload, its stand-in, its counter and its slot.

## The design

`Lifecycle.decide` takes a sealed state, an event, the policy and the time, and returns a `Decision`: the change, the reply, what to count, and the end of a lease.
The idea of returning records and a reply together is that of Kafka's `ControllerResult`. `Transitions` alone proposes a decision, after `Invariants` has checked it. [The manual](../docs/internals/lifecycle.md) has the diagram.

Only the chosen options were built. The others were turned down from reading.

| Question | Chosen | Turned down |
|---|---|---|
| What does the store hold? | The old `Status`, byte for byte. `JobRef.state()` decodes it on demand | The sealed type, with a mapping in the codec. Followers write statuses again at each checkpoint, so each would need the cluster's format, and stored sums depend on a mark that the type lacks |
| What does the function see of the rest of the shard? | Facts in the event: whether a dispatcher has the job, until when dead letters hold its ID | All records with the ID. Each has its own type's policy, and most events would pay for a read that they do not need |
| Is it ordered by state or by event? | By state, with no default. A blocked state will be one more method, and the compiler lists what it must answer | By event, which hides the pairs that nobody thought about |
| Where does a retry's jitter come from? | The lease's ID | A generator as an argument, which makes equal calls differ |
| Who asks the concurrency limits? | `LimitGate`, after the decision and before it is proposed | The event. Asking for a horizon sends messages, and should follow only a valid lease |
| Does a plain completion call it? | No. It proposes the constant `Decision.COMPLETED`, and a test shows that the function gives nothing else under those conditions | A state, an event and a policy allocated for each job |

## Cost

One node on the in-memory platform carried batches of 100 jobs from enqueue to completion, 150,000 jobs a pass. The figures cover the whole thread: client, dispatcher, relay and log.
Bytes are with escape analysis off, which makes them repeat. Times are the range of warm passes in two runs with it on, on a machine that was busy with other work.

| For each job | Before 51e04459 | After |
|---|---|---|
| Plain: bytes allocated | 8,443.5 | 8,443.5 |
| Plain: calls to read the store | 0.01 | 0.01 |
| Plain: CPU | 12.7 to 20.6 µs | 12.5 to 21.0 µs |
| Renewed once: bytes allocated | 14,583 | 15,689 |
| Renewed once: CPU | 27.7 to 30.4 µs | 28.2 to 33.1 µs |

With escape analysis on, a plain job took 6,826 to 6,878 bytes before and 6,885 to 6,944 after. The times are too noisy to show a change of a few percent.
A recorded lease pays about 1.1 KB for its states, its event and its policy.

## Removed jobs that still run

A cancelled job's handler runs on, and must keep its slot. `KeptSlots` listed such leases in the queue's fence, which was [copied for each job and logged whole](bugs/kept-slots-outgrow-entry.md).

| Option | Outcome |
|---|---|
| Log only the slots that are kept or freed | Tried earlier: 40,000 jobs took 5.1 s in place of 16.6. Each way of ending must still remember the list, and memory grows with it |
| Replace the job by a small new record | A report names the old number, so finding the record takes a map in memory. Only the job's own ID keeps it in the right shard, and a purge does not read IDs |
| **Leave the job's record in a state `Ending`** | Chosen. Splits, catch-up and checkpoints carry it as any status |

A purge of 3,000 leased jobs of 3,000 types now takes 0.4 to 0.6 s, and another queue's job waits 0.05 to 0.15 s (three runs on real processes). That bug's entry has 6 to 18 s and 2 to 15 s. With 30,000 jobs and types it took 3.5 s, and the other job waited 0.14 s (one run).

The index needed no new bitmap. An ending job is filed as remembered and as having a deadline, which no other record is, so `Expiry` finds it after a failover.

**A job in its first second** has no lease on record. It becomes `Ending` with no lease, and the relay sends the message that it already had for a replaced payload. The dispatcher then gives the job back or records its lease. No message changed.

**Cluster format 4** keeps the list (`FormatFourSlots`), with its cap and its first second, since a leader of 18101d19 counts nothing else. Storing the job as a stand-in would have been shorter, but such a leader would have given its slot away.

## What went wrong

- Recording every withdrawn lease at once made a job under a slow rate use up a start that it never had (`UnusedStartTest`). A lease that cannot start unrecorded is released instead.
- A purge that started again from the front met only its own ending jobs, and reported none (`MassPurgeTest`). It now lists only unfinished ones.
- An ending job kept its payload, so a purge of jobs with long leases freed no disk. No test showed that, and it was found by reading. `EndingPayloads` now moves each lease to an empty record once they take a sixteenth of the free disk.
  It first did so only while enqueues were refused. That state comes and goes, and after a purge of 500 jobs the fifth enqueue was refused again.
  Dropping such jobs outright would have been simpler, but a later concurrency could then be passed. The price is that those slots come back when their leases end, and not when their workers report.
- A purge under `remember_ms` counted each job twice, as `Sweeps` kept its old count beside that of the decision. A reader found it (`BulkCountsTest`).
- The table of states showed one more way to lose a slot, which 18101d19 has too: a restore displaces a running job, which dies without passing the exit. Such a dead letter now keeps its lease (`LeaseCountsTest`).
- The first draft read "salvaged" from the error's text at format 4. A restored job whose worker had written that word would have passed for one, so it has a mark of its own.
