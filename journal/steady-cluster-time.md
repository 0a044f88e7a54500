# Cluster time does not follow a step

## The problem

[Cluster time](cluster-time.md) followed most wall clocks after a minute. On three real nodes, a step of 20 s ran 30 of 30 delayed jobs early, and expired 30 more early.
Two relatives were open too. [A fast clock](bugs/slewing-clock-drags-its-peer.md) beside a single peer ran its own shards' jobs early, and [a paused leader](bugs/paused-machine-runs-jobs-early.md) dated jobs by its old time.

**The wrong guess** was that nothing could be done, as a step looks just like a correction. It does not matter which it is: the steady clock shows that the delay has not passed.

## Options

All but the chosen ones were weighed on paper.

| For a step | Why not |
|---|---|
| Store two kinds of time, steady and by the calendar | Every index and record has due times, and a job may have both kinds |
| Follow at 0.05%, however far | After a large step, a day's delay would end 43 s early |
| Follow steps back, but not forward | A time server that errs and recovers would leave every waiting job late |
| **Follow the clocks' rate, and keep their steps as a gap** | Chosen. Ticks and `due_at_ms` are off until an operator closes it |

| For a pause | Why not |
|---|---|
| Followers refuse a leader whose time is behind | Its entries stay in its log, and commit when it is elected again. One copy has no followers |
| The slowest node always wins | One paused machine would make every schedule late |
| Rewrite what was dated since the last comparison | A crash in between loses the list |
| **Date a wait only after peers have answered a later question** | Chosen. Such a message waits one round trip, as does whatever its sender has sent behind it |

## The rules

- A node keeps to the middle of its peers' times and its own. Of two that are within 250 ms the slower wins, which stops a fast clock every second. So two that are further apart show a pause, and the later wins.
- It slews by at most 0.05% toward most machines' clocks less the gap. Running free during a gap would let parts of a large cluster drift apart.
- A node that starts takes its peers' time. Only when none keeps one do the wall clocks count, less the stored gap, and never to before a stored time.
- After a reboot, a gap is taken off only if the clocks were ahead. Clocks that were behind are likely to be put right by the reboot, and taking that gap off would be a jump forward. At first that held without a reboot too, and a restart of three real nodes then left every wait 57 s late.
- A guess at a cold start gives way to more clocks only until a wait has been dated by it. The first design kept the old correction, which is itself a step.
- The command raises a count that travels with the time, so it needs no control group, and reaches a node that was away.

The minute's wait, the anchor for creeping clocks and the holding back of consensus after a pause are gone.

**A slip.** At first a new cluster's time stayed a guess for its first second, and followed a step in it. Tests that step a clock right after `init` showed that.

**Another.** At first only what dates a wait was held. In simulator seed 7000000000082 a leader that had just woken then showed a due job as delayed. Now reads wait too.

**A third.** At first a lease's record waited too. Beside slow jobs those come all the time, so the questions never stopped, and two cases of `PastCapacityTest` failed.

| Enqueue p99, simulated ms | Workers stuck (limit 30) | A lag beside slow jobs (limit 100) |
|---|---|---|
| Every record waits | 36 | 137 |
| Only one question in flight | 34 | 115 |
| Only the node's own dispatcher waits | 36 | 137 |
| No report waits | Passes | Passes |
| **Records do not wait, and are made anew when the time jumps** | Passes | Passes |

That left a record short if its dispatcher died before it was mended, and the manual gained a limit for it. The mending is gone again.

**A lease's first record needs no question of its own.** It counts from the lease's start, a second earlier, and the node asks its peers every second anyway. So the dispatcher gives the lease's end in cluster time if a round that began after that start has been answered. It puts the record off by up to 50 ms for that.
The leader takes such a record at once, unless its own clock would end the lease over 250 ms sooner. Renewals, which count from now, wait as failures do.

| A lag beside slow jobs, seed 1 | Records that waited, of 5,000 | Enqueue p99, simulated ms (limit 100) |
|---|---|---|
| No report waits | 0 | 54 |
| A record that lacks the confirmation waits at its shard | 13 | 103. Seeds 2 to 4: 55, 46, 50, against 53, 48, 53 |
| Peers are asked every 800 ms | 0 | 51. But another case then found a capacity one step higher, and dialled 1,295 times where 1,200 are allowed. It also costs an idle cluster more |
| **Such a record is put off** | Not counted | Passes, as do the other cases |

That test is touchy at this seed. Its slow enqueues all fall in one near-overload, 14 to 16 s in, which every variant has. With no record waiting at all, and only a trial in which the workers' first subscriptions were [held for a round](bugs/paused-dispatcher-starts-cancelled-job.md), it gave 93.

**Why the commit round cannot take the question's place** for failures and delayed enqueues. This was weighed on paper.
Followers could refuse a leader whose time is behind, and it could resign when it learns so. But the entry is on its own disk by then. If it crashes first and is elected again, the entry commits with its early date, and the sender's resend is told that it was saved.
To mend that, every new leader would have to date its log's tail anew. One copy has no such round at all. So the date must be right before the entry exists, and only a round trip that begins after the request has arrived shows that.

**A fourth,** from simulator seed 55 at d745fdc7. A leader was paused in a new cluster's first second. Its peers had last answered while they only guessed the time, so it counted none as able to vouch, and dated a delay 4 s early as it woke.
With no such peer it now waits for most of those that have answered at all (`YoungClusterPauseTest`).
Seed 510043, on 706970aa with the seats of 48470cf7, was the same bug before that fix: the leader's four peers had last answered it at 100 ms, all by a guess, and it dated a delay as it woke.

## What it leaves

- A step forward while every node is down looks like a longer outage, [if the machines reboot](what-cannot-be-fixed.md#a-step-while-every-node-is-stopped).
- A paused machine whose peers stay silent goes on by its own time: after 3 s at most for a client's request, and after 0.4 s for a dispatcher's report, as its session would otherwise end.
- Completions do not wait for peers, as they are most of all traffic. So one in the moment after a pause is remembered and kept for less time.
- A sleep is counted by Linux's boot clock. That is tested with a simulated clock only. On other systems a sleep becomes a gap.
- A preloaded library cannot stop the raw clock, which nodes read straight from the C library. So pauses with the clocks are tested in the simulator, and on real nodes only in a build that reads `System.nanoTime`.
- On that build, two machines of three were paused together eight times. Mostly they outvoted the third, and once they took its time. No wait ended early, but one that they had dated for each other just before taking it would have.

**Tests.** `SteppedClocksTest`, `ClusterTimeTest`, and the simulator's `ClockFaults`, which catch the planted bug `paused-leader-dates-at-once`.
Those faults kill no dispatcher, as their checks forbid reruns. A trial that did, under the checks for lost dispatchers, passed 100 seeds of 100.
