# Lowering `key_concurrency` all but stopped a backlog

**Found by** an independent, model-run test of order keys.

**How it showed.** 1,000 keys had 1,000 jobs each when `key_concurrency` went from 1,000 to 1. Then 1,399 jobs started in 45 s, against 866,454 with 1 from the start.

**Cause.** A job that gave its turn back was marked for good as having had one, and a lease had to read past all such jobs to be sure that none behind them ran. Memory keeps only a few lines of that length, so every lease read its whole line.

**Fix.** The mark now means that a later job may still have a turn. It is set only ahead of a running job, and is cleared when that ends, which also mends the lines that 0.3.0 left. Nothing new is stored. A line of which much has been read also goes first for its next read, so that a thousand half-read lines do not wait in memory together.

The same run then started 274,583 jobs, on four cores of a shared machine.

**Cost.** Each surplus turn is still taken back by one change of status. While a job runs far back in its line, a lease may have to read that far.

**Tests.** `LoweredKeyConcurrencyTest.onceTurnsAreTakenBackALeaseReadsOnlyTheStartOfItsLine`, and `.aJobThatRunsFarBackInItsLineStillCountsAfterARestart` for what the mark is there for.

## Still slow in 0.5.0

On busy cores the same script started 425 and 3,799 jobs at 078c51e7, as it had once started 12 on 0.4.0. Hardly a job starts until nearly all of the million surplus turns are taken back. In a traced run that took 42 s, with all four cores busy, and `KeyTurns.settle` had about 60% of a log thread's samples meanwhile.

**One cause, fixed.** Each enqueue into a line that was waiting for a read added another review to its waiters. After each read every one of them passed over the line, and waited again if it needed more. Counters on one leader showed about 22,000 such reviews to 230 reads in 5 s. Now equal waiters are kept once (`FrontTest`).

**No gain in time is proven.** The runs were not alike, as other work shared their cores. Traced copies started 173,182 jobs before the change, and 6,869 and 278,829 after it. The script itself then started 165,663, and 225,254 at 315969578, alone on four cores.

**Open.** The rest is linear: a leader took back 10,000 to 14,000 turns a second, and checked only 128 leases in the first 10 s or so of polling. By reading, a lease's read waits behind those of every other line that is under review.
