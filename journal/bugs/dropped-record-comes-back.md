# A record that was dropped for room comes back after a failover

**[Kept as documented behaviour](../missed-records.md#what-stays) (K100). Found by** reading, and then shown in the simulated world.

**How it shows.** Another program fills one node's disk for five seconds, and the node drops its 100 records of finished jobs. Look-ups find none while it leads, and all of them under the next leader. Each is true, and within its time.

**Cause.** [Each replica drops its own](../finished-jobs.md), oldest first and whatever the queue.

| Way | Against it |
|---|---|
| The leader logs what it has dropped, and all drop that | In the test it would destroy both whole copies of 100 results, for five bad seconds on one disk. Those copies are also what [a mend](mend-trusts-restarted-peer.md) needs |
| A leader that finds nothing asks its peers | Every look-up of an unknown ID would wait for them, and the answer would still change when one is down |

Neither was built.

**Test.** `FinishedJobsTest.thoseThatComeBackAfterAFailoverAreTheLastOfTheirIdsAndWithinTheirTime` and `theOldestGoFirstWhateverTheirQueue`.
