# A node that was away shows an older job's result

**Fixed** in [another way](../missed-records.md) than those below. **Found by** an independent, model-run test of look-ups on three real nodes: 3 runs of 3, with 22 of 60 IDs wrong in each.

**How it shows.** A job completes, and its record is kept for an hour. One node stops. A second job with the ID completes, and the other two nodes then drop both records for room. The node returns and leads. A look-up gives the first job's result, where it should find nothing. Unlike [a record that merely comes back](dropped-record-comes-back.md), that is a wrong answer. It carries the first job's key.

Simulator seed 88030001168 shows it at c47a851a, in a storm with no crash. Node 2 had record 0 of its shard, and lagged on a slow disk. The leader, whose disk was full, sent it a page that passed over records 1 and 2. Node 2 later led, and showed the first of two cancelled jobs with one ID.

**Cause.** Records go oldest first, so that none outlasts a later one with its ID. A catch-up breaks that. Its pages pass over the numbers that the leader has dropped, and `FinishedJobs.add` keeps the tables from before the gap.

**The attempt.** `add` dropped all its tables at a gap in the numbers, as `adopt` does when a write finds no room. The test below then passed. But expiry and splits leave gaps too, and a page does not say which kind it has. One missed record that was kept for a second cost the returning node another that was kept for an hour, with room to spare. Seven cases of `FinishedJobsTest` failed as well. Ordinary restarts would lose results, so it was undone.

| Other way, not built | Against it |
|---|---|
| The leader says whether it has ever dropped any | A new field. The count is lost at a restart, and does not say which went |
| Each replica stores the highest number that it has dropped early, and pages carry it. A receiver that lacks that number drops its earlier records | It looks right, but changes both the stored format and the protocol, too late for this release to test |

A split's later passes use the same code. They were not tried.

**Tests.** `MissedRecordsTest.oneThatWasDroppedForRoomStillHidesTheOlderJobWithItsId`, and `oneThatExpiredCostsTheReplicaNoOther`, which failed under the attempt.
