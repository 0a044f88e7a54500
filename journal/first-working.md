# The first working version

The tag `first-working` is commit 3f843b5. Later versions are measured against it. It is not the very first commit that carried a job:
that one could not hold 45,000 jobs/s ([hot-path.md](hot-path.md), section 1), so it could not finish the runs below.

One run of each, with three nodes and the generator on 18 cores of a busy 32-core VM and one disk.

| Run | Result |
|---|---|
| `brownout.json`, scale 1 | 10,070,328 saved, none lost, no extra run. Dispatch memory peaked at 132 of 256 MB. 137 us of CPU a job |
| | Missed: enqueue p99 558 ms (limit 25) and p99.9 1,551 ms (100); healthy types' p99 wait 147 and 169 ms (100) |
| `steady.json`, scale 1, with `kill -9` of the dispatcher's node at 60 s | 5,564,156 saved, none lost, 288 extra runs. The slowest enqueue at the kill took 803 ms |
| | Missed, the kill included: enqueue p99 92 ms and p99.9 326 ms; wait p99 142 ms and worst 1,154 ms |
| `bench depth --jobs 400000 --payload 5KB --dispatch-memory 16MB --memory 768MB` | 2 GB waited: 122 times a node's dispatch memory, and more than the three heaps together. Every repeat was a duplicate, and every job came out once |
