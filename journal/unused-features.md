# What the features cost a job that uses none

Expiry, `run_again`, schedules, the list of workers, histograms and backups were each built to cost the main job nothing when unused. That was believed from reading the code, and had not been measured.

Comparing with the release before them would not tell, since most of the hot path changed in between, and on a shared machine CPU time moves by more than any of these could cost. So the figures are counts, taken at a8f62e23.

## Bytes

The records were encoded by this build and by ff5f4c3, for a job with a UUID and a payload of 5,000 bytes.

| Record | ff5f4c3 | Now |
|---|---|---|
| The job as it is sent | 5,061 | 5,063 |
| The job as it is stored, replicated and relayed | 5,071 | 5,071 |
| The status of a delayed job | 10 | 10 |
| The status of a first lease that outlives a second | 17 without the clock of its expiry | 27 with it |

The last row is the one real cost. It is paid with no expiry too, because a policy may be set [later](expiry.md#a-lease-that-costs-no-attempt). In `steady.json` about one job in forty had a lease recorded, on a starved machine.

## Allocation and calls

Three nodes ran `steady.json` with payloads of 200 to 800 bytes, under Flight Recorder for 25 s. A sample counts for a feature if any frame of its stack is in one of that feature's classes.

| At 2,700 jobs a second, one run | All three nodes | In the features' classes |
|---|---|---|
| Bytes allocated, from 6,466 samples | 675 MB, or 10 KB a job | 0.5 MB, or 8 bytes a job. All of it was in the leader's timer, and none on a job's path |
| CPU samples | 870 | 0 |

A second run counted calls exactly, with `method-timing`. Each job makes one call of `Deadlines.added`, which finds that no policy has an expiry, three small ones in the dispatcher's `Expiries`, and two of `Histogram.add`.
A job that is read back from a backlog also meets `Expiry.isOverdue`. Nothing of schedules, backups or the list of workers runs for a job. A new leader walks once over the bitmaps of jobs that can expire.

That second run is no measure of time or allocation. The machine was starved, so that a backlog built up, and 1.2% of all allocation fell in these classes, probably from the counting itself.

Samples do not see the fields that the features added to objects which exist anyway. By their declarations those are two references in a `Job`, and a `long` and a `boolean` in a `NewJob`.
