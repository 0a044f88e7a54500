# Checking promises from outside

`tidewater chaos` is written from the design and the manual alone. This entry records where it was blind, and what was done about it.

## Rules that need calm see nothing on a busy machine

The first rule for long leases needed two calm seconds after a grant, and counted any starved process as a fault. On a busy machine it had no case, and
passed the planted bug `long-lease-not-kept` twice.

| Tried | Result with the bug planted, on one core |
|---|---|
| Look the job up while it runs. `leased` proves that the lease is recorded, so it must last until the end that the look-up gives | 201 cases, none broken |
| The same, but the lease must also last as long as was granted | 6 of 110 broken, and 104 untrue look-ups |

The first try trusted the system for the limit that it was checked against. The history showed leases that were recorded with an end already past.
The report now also lists each check that had no case.

## `stale`, then `ok`

Partitions hold bytes and close nothing, so no worker was ever unable to dial its dispatcher. The fault `refuse` closes the listener for under a second, and
some workers extend in their first second and go on whatever they are told. Without the fix, 22 of 26 cases broke `stale-is-final`.

## Reruns in a relay failover

Clients cannot see relays, but a lease's token names its dispatcher. A rerun is excused only if the fault hit that node. Java workers see no token, so
eight queues have pollers only.

## A deposed leader that nobody asks

Two runs missed the planted `duplicate-from-deposed-leader`. Busy clients leave a leader as soon as it falters, and its memory is wrong only after a
successor has finished a job. The fault `deposed` adds a client that makes no call during the election. Others cancel its jobs while the old leader is
stopped, and it repeats their IDs as that node wakes, cut off from its peers. With the bug, `dedup` failed for 26 and 13 IDs (seeds 1 and 2, three
faults each, b2360f3). Without it, seed 1 passed with 21,777 cases.

## A busy log

The check's own load is a few MB/s, at which no replica trails, so `bench` now runs beside it. Getting the rate right took several tries, at a328a65 and c593f4b.

| Nodes | Beside the check | Written a payload byte | Verdict |
|---|---|---|---|
| Three machines of 2 cores | 48 MB/s | Overloaded | Failed `bounds`, and `refusal` at a full quota. Nothing was lost |
| Three of 4 cores | 48 MB/s | About 2.4; 2.2 with `bench` alone | Passed. `bench` failed, having shed 4,142 sends for lack of heap |
| One machine of 8 cores | 48 MB/s | Overloaded | Failed `bounds`. `bench` shed 6,635 sends |
| The same | 19 MB/s | 2.8 | Failed `bounds` |
| The same | 29 MB/s, in jobs four times as large | 2.5 | Passed, but `bench` saw two nodes over their quota |

Bytes are the disk's own count. A process's `write_bytes` showed bursts of 1 GB/s at 16 MB/s of jobs, and was no use.

The `bounds` failures were one bug. For its first moments a restarted node counted sparse spill files at their full length. With 247 MiB on disk and a quota of 500,
it reported 1,027 MiB and refused three enqueues. We first took it for double counting in the statistics, and a first try to provoke it polled too late to see it. After 6909690 the same steps refuse nothing.

Two changes were made to `bench`'s command after it had failed. It got more heap, so that it offers every send. On separate machines it got the 100 ms
for clocks that `chaos` has: with none it found 4 and 144 early starts, and in the first of those clusters a node's clock was about 20 ms ahead.

## Wrong guesses

- **Limits.** The first rule flagged 11 cases two seconds after a fault, while a queue moved back to its first dispatcher. The manual allows each
  dispatcher the whole limit then, so the rule multiplies it by the dispatchers that tokens show. It does not where the same ones deliver
  in every second, or a wide queue could never fail it. A dispatcher that serves only Java workers stays unseen,
  so the rule may still raise a false alarm there.
- **A full disk.** With 218 MB left and a 6 GB quota, the nodes refused at once, so nothing was drained. With 340 MB and a 1.2 GB quota, the flood was too slow to
  fill them. The run now leaves about 180 MB, and fails unless it is refused.
- **Memory.** Counting only anonymous memory passed for as long as the collector kept the heap in shared memory. The check now counts both.
  With the heap in view, nodes started without the launcher's limit on malloc arenas passed their 1 GB by a tenth. With the limit, one run stayed within it.
- **Stalls at 45,000 jobs/s.** Enqueues stalled for 300 to 600 ms every few seconds with no fault. On the nodes, probes of sleep, sync and a round trip never took
  100 ms, but the generator's machine had 3,239 TCP timeouts in twelve minutes. On one machine the worst calm enqueue was 51 ms. The stalls were still
  useful: after them healthy types waited up to 11 s.
  With the scheduler's fix, twenty minutes at 11a27c3 had none over 745 ms once the load was steady. That run also had fewer, larger workers, so it does not isolate the fix.

## What the checks' allowances hide

The simulator gained five allowances after seeds had failed. At fc8a93a we ran seeds 3,000,000 to 3,023,999, and ran each that used one again without it.

| Allowance | Seeds that used it | Failed without it | Finding |
|---|---|---|---|
| Late offers, once shards outgrow dispatch memory | 53 | 0 | It counts all three queues as busy, and lasts for the rest of the run |
| The last-byte fault skips nearly full disks | 182, of 2,410 with that fault | 1 | It also skips disks that still have their ballast, in 81 seeds. Seed 401084 at 2859ccc is such a case, and does not drain without the skip |
| A wiped disk is no longer full | 607 | 0 | |
| The audit waits 3 s after disks are freed | 2,410 | 0 | Without it, seed 607248 at 2859ccc calls a job lost that is still running |
| A stuck split gets larger disks | 0 | | Seed 604923 at 2859ccc also recovers if its 121 dead letters are deleted instead. The allowance does not ask whether there are any |

After the last-byte fault the simulator excuses refusals for good, so there it checks the drain but not that enqueue resumes.

## Still open

- Seed 3004617 at fc8a93a, the only failure of those 24,000, offers a job after 1.8 s with no fault. Its dispatcher runs out of memory with 64 KB for nine shards and three queues,
  which is more than the 2 KB a pair that the guarantees ask for.
- `refusal` and `available` do not know of another load's jobs, so they fail whenever that load fills the quota. Whether live payloads filled half of it at each such refusal is unchecked.
- `limits-hold` failed once at a8bcca3, 2 s after a restarted node was back. Tokens named the old dispatcher until then and the new one 5 s later, and three of the four jobs
  were pushed to a Java worker. That looks like the false alarm foreseen above, but it is not proved.
- With two of five nodes isolated from their peers, a job first ran after 5.9 s at a328a65 and 6.3 s at a8bcca3. One isolated node of three costs about a second.
