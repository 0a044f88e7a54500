# A job of over a quarter of dispatch memory waits beside an idle worker

**Open.** **Found by** simulator seed 300821000031, with no fault and a dispatcher of 64 KB.

**How it shows.** A job with 9,000 bytes of headers needed a pull of 18,633 bytes, which was sent only after 2.4 s. A worker got nothing meanwhile.
Seeds 88007000168, 88010000021 and 88010000393 show it at 299f3045.

So does 88030000813 at c47a851a. Its pull needed 18,438 bytes, and clearing the buffer would have given 17,402 at most, in samples taken every 50 ms of the failing wait.
A lane has one size for its next pull, so a small job of that type waited too, though it was in another shard. The queue's workers got nothing for over 9 s.

**Cause,** by reading. Records and credit may take two thirds of the memory, and a sixteenth is kept back. That leaves 27% for one job, and clearing the buffer takes no credit back.
It is enough for the largest payload at the least memory of 4 MiB. But headers weigh twice their length, so a job with very large ones needs more.

Seven more seeds showed it [before 0.5.0](../closing-sweeps-0.5.0.md), each with a pull of 18.4 to 18.8 KB. In four, credit was what stood in the way. In three, records and leases alone left too little.

| Change | Result |
|---|---|
| [Less credit](../less-credit.patch) whenever records and leases are many | Undone. With hardly any credit, a new type was not noted within a second, and `aLargestJobStartsWithinASecondBesideTheBacklogsOfOthers` failed |
| Less credit only while a pull waits for its room | Kept. In 64 KB, a job of 18,000 bytes starts within 50 ms beside up to 30 running types, against 23 |

**What is left.** Records and leases cannot be evicted, and may leave less than the job needs. Credit that is out comes back only as it is used, or when a shard has been idle.

**Test.** `CrowdingTest.aJobOfOverAQuarterOfTheMemoryStartsWithinASecondBesideRunningTypes`, which is expected to fail. `creditMakesWayForAJobOfOverAQuarterOfTheMemory` holds the part that is fixed.
