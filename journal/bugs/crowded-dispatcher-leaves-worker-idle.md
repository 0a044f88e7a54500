# A crowded dispatcher left a worker idle beside a due job

**Found by** five simulator seeds at e3d323c4, whose dispatchers have 64 KB (K63). Traces show four causes. The last two appeared as other changes shifted the seeds. All five seeds passed after the fix of their own cause.

| Seed | Cause | Fix | Test in `CrowdingTest` |
|---|---|---|---|
| 310000003617 | A pull that needed most of the buffer never found it empty, as smaller ones took each byte that came free | While a worker is idle for such a job, the buffer is cleared and other pulls wait, for 400 ms at most | `aLargestJobStartsWithinASecondBesideTheBacklogsOfOthers`, at the product's least memory of 4 MiB |
| 5100000000253 | Running jobs pinned every type's record. A type could borrow room only if its queue had no other | Any type with an idle worker may borrow | `aTypeWithAnIdleWorkerFindsRoomBesideItsQueuesRunningTypes` |
| 500610000417 | A limited type could evict others' jobs only with a permit, and asked for one only once it had a job here | A limit that has not been asked counts as open | `aLimitedJobStartsThoughStuckJobsFillTheBuffer`, at 4 MiB |
| 4710000458 | A large limited job overfilled the buffer, and was evicted each time before its permit came | It stays for 400 ms | The first test, under a limit |

**Cost.** The evicted jobs are read again.
