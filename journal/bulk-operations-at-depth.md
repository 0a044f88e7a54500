# The controls on a deep backlog

The controls had only met small backlogs. The `Controls` driver in `acceptance/` fills three machines with 33 million jobs, uses each control
through each interface beside a healthy load, and checks every count against what it enqueued. [figures-at-ff5f4c3.md](figures-at-ff5f4c3.md#the-controls-on-a-deep-backlog) has the figures.

## What it found

**A bulk operation cost as much as the whole backlog, whatever it selected.** A step described the next 2,048 jobs of the shard, of any type, and
then compared names. The guess had been that this would disturb the healthy load. It did not (enqueue p99 9.9 to 11.8 ms, against 8.0): steps are
small and wait for one another. They were just very many, at a round trip of about 6 ms each.

| At commit 9711f1f, and after | Jobs | Before | After |
|---|---|---|---|
| Purge a rare type | about 900 | 129 s | 1.7 s |
| List a rare type's dead letters | about 50 | 18 s | 0.4 s |
| Count a common type's dead letters for a redrive | 57,478; 10,686 | 35 s | 1.4 s |

Options:

- *Walk the type's own index rows.* Quickest for a purge, but it takes two cursors (plain jobs, and those by due time), jobs move between them
  during the walk, and dead letters have no such rows: two more writes for each.
- *Keep the walk by number, and sift it in the background.* Chosen. The brief slot rows hold only lane and length, about three bytes a job, so one
  step passes over 64 files. The cursor, and all that makes a sweep safe across splits and failovers, stayed as they were.

It is still a scan, at about 20 million jobs a second. An operation that selects everything goes at about 1,000 jobs a round trip, one shard at a
time. That pace is what keeps it out of the healthy load's way, so it was left.

**Jobs whose wait had ended were counted as delayed.** The counts by type knew only whether a job had a due time. After `retry-now` with too few
workers, the dashboard showed nothing waiting, and SQS no visible messages. This came from reading the code for the driver, not from a run.
Counting due rows for each request would grow with the backlog. Instead a leader keeps a mark for each type, moves it over rows as they fall due,
and corrects its count from what each checkpoint writes. A new leader catches up at 50,000 rows a second.

## A false alarm

One run ended with 31 more healthy jobs run than sent. It followed a run that had been killed with jobs in flight, and runs that followed a clean
end, or a fresh fill, were exact.

## What disturbed the healthy load

The second full run, on busier hosts, showed two things that the first had not. Healthy enqueue p99 in ms, with 9 to 12 when idle:

| | Second run | Third | The change |
|---|---|---|---|
| Statistics with 8,200 types, asked in a loop | 43 | 18 | A shard matched names across five maps, 26 ms a call. It now gives partial rows to the sum that already ran in the background |
| Retry now, 1.6 million jobs | 51 | 28 | A checkpoint let go of all its statuses in one turn, and now takes 512 at a time. That this was the cause is inferred, not profiled |

Spikes of 25 to 60 ms remain for some seconds after a retry-now. RocksDB compacting the deleted status rows is the untested suspect.
