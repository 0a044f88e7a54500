# Lowering `key_concurrency` all but stopped a backlog

**Found by** an independent, model-run test of order keys.

**How it showed.** 1,000 keys had 1,000 jobs each when `key_concurrency` went from 1,000 to 1. Then 1,399 jobs started in 45 s, against 866,454 with 1 from the start.

**Cause.** A job that gave its turn back was marked for good as having had one, and a lease had to read past all such jobs to be sure that none behind them ran. Memory keeps only a few lines of that length, so every lease read its whole line.

**Fix.** The mark now means that a later job may still have a turn. It is set only ahead of a running job, and is cleared when that ends, which also mends the lines that 0.3.0 left. Nothing new is stored. A line of which much has been read also goes first for its next read, so that a thousand half-read lines do not wait in memory together.

The same run then started 274,583 jobs, on four cores of a shared machine.

**Cost.** Each surplus turn is still taken back by one change of status. While a job runs far back in its line, a lease may have to read that far.

**Tests.** `LoweredKeyConcurrencyTest.onceTurnsAreTakenBackALeaseReadsOnlyTheStartOfItsLine`, and `.aJobThatRunsFarBackInItsLineStillCountsAfterARestart` for what the mark is there for.
