# A further type waits while running types fill the dispatcher's records

**Open. Found by** calm simulator seeds with a dispatcher of 64 KB, such as 841003712 and 841015561.

**How it shows.** A poll waits over a second and gets nothing. The shard has named the waiting type, and the dispatcher keeps no record of it.

**Cause.** A running job pins its type's record. Types have what workers and shards leave of 9/16 of the memory, which in those seeds was about 5 KB, or six types.
A newcomer may borrow a little more. After that it waits until some type has run dry, and one that is [made to run dry](leaving-type-starts-nothing.md) starts nothing meanwhile, for up to 5 s.
With the product's least memory of 4 MiB it takes some 3,000 types that all have a job running.

**Not tried.** A lease that outlasts its type's record. Slots, limits and the judging of workers all reach the type through the lease.

**Test.** `CrowdingTest.aFurtherTypeStartsWithinASecondThoughRunningTypesFillTheRecords`, which is expected to fail.
