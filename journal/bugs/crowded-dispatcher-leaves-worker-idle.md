# A crowded dispatcher left a worker idle beside a due job

**Found by** five simulator seeds at e3d323c4, whose dispatchers have 64 KB (K63). Traces show two causes.

| Seed | Cause | Fix | Test in `CrowdingTest` |
|---|---|---|---|
| 310000003617 | A pull that needed most of the buffer never found it empty, as smaller ones took each byte that came free | While a worker is idle for such a job, the buffer is cleared and other pulls wait, for 400 ms at most | `aLargestJobStartsWithinASecondBesideTheBacklogsOfOthers`, at the product's least memory of 4 MiB |
| 5100000000253 | Running jobs pinned every type's record. A type could borrow room only if its queue had no other | Any type with an idle worker may borrow | `aTypeWithAnIdleWorkerFindsRoomBesideItsQueuesRunningTypes` |

**Cost.** The evicted jobs are read again.
