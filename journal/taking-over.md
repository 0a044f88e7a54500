# Taking over a shard in an incident

## The problem

On 27 real servers, healthy jobs waited 7 to 23 s when nodes came back or began to lead. The guess was that slow types took a newcomer's slots, that it had no workers, and that its JVM was cold.
The dispatcher's model could not test that, as its shards and workers are fakes. So `Incident` plays the same jobs on whole nodes with real clients, in simulated time. Each node has the 1,667 jobs a second and 111 workers of one real server. Work takes no time there, so it shows only what the protocols cause.

A brownout with no fault already lets a rare type wait 0.55 s, which is thus the floor of the figures below.

## A dispatcher that knows nothing

A node that was killed and restarted gave 460 of its 496 slots to slow types within half a second of leading. Its peers told a newcomer their strikes only when the map changed, and a quick restart changes no map.

Now a dispatcher whose jobs wait offers a briefing to one peer after another, four times a second. One that has not itself run jobs for two seconds accepts, at most every two seconds. A calm cluster sends nothing.

| Longest healthy wait, ms | Before | Briefed |
|---|---|---|
| 3 nodes, a killed one returns; three seeds | 2,337, 2,240, 2,217 | 542, 529, 544 |
| 9 nodes, 32 s into the brownout; one seed | 5,707 | 542 |
| The same, a zone returns | 1,163 | 613 |
| The same, a graceful restart | 525 | 543 |

The rows for nine nodes are of the first version, which [also sent each type's habit](taking-over-habits.patch). That gained nothing on three nodes, and did harm where a queue widens in a full fleet: 3 of 10 seeds of `newcomer-in-full-fleet` waited over a second, against none of 10 without. We did not find out why.
A briefing only says whether a type has a habit, so that the statistics can call it slow.

**Wrong guess: that workers must be there first.** An idle node does lend all of them away. But it had 63 back within half a second of leading, and its jobs waited 68 ms. So only its pool of workers is kept, which holds the strikes. Placing workers by shard was not built.

## One line for all pulls

That did not explain 23 s, and no fault in the simulation came near it, since nothing meters a drain there. With the meter set by hand and the workers paused for one second, it showed at once.
A healthy type that is half a second behind counts as a backlog. Its pull of four jobs stood in one line with those of 700 others, and so it fell further behind with each round, until the whole drain was over.

| Option | |
|---|---|
| Meter only what is over 2 s old | Any longer hiccup brings it back, and the end of a real drain would not yield |
| Youngest first | Drains one type at a time, and starves the oldest |
| **A lane under half as old as the line's mean goes first, for up to seven jobs in eight** | Built (`PullLine`) |

The longest healthy wait fell from 11,608 to 1,036 ms, and from 10,938 to 1,061 with a quarter of the dispatch memory; one seed each. It is likely, but not shown, that this caused the real servers' waits.

## Deputies

In a team of three, elections often gave both shards of a lost node to one neighbour, which did twice its work for the 30 s until the map changed. Changing the map sooner would have cost the returning node its probation.
So each shard works out a deputy from the map, and its leader hands over to that after 2 s. `DeputyTest` sees three shards on each survivor of a zone. The gain in latency was not measured.

## Real nodes

    ./tidewater bench workloads/failover.json --scale 0.5 --pause 1=14s --kill 2=32s --restart 2=40s --pause 3=62s

One run at b2579235a, with three nodes and the load on 12 cores, at 22,500 jobs a second. No job was lost, and there were 147 extra runs.

| Worst, ms | Enqueue | Healthy wait | Simulated enqueue |
|---|---|---|---|
| A pause, when calm | 612 | 1,130 | |
| A kill, in the brownout | 637 | 829 | 160 |
| That node's return, cold | 190 | 390 | 5 |
| A pause, in the brownout | 821 | 1,235 | 410 to 460, for a cut |
| That node's return | 106 | 803 | 5 |

After the kill, the election ended 290 ms after the peers saw the connections close, which they did 12 ms apart. That fits a pre-vote that the trailing follower refused because it had not yet noticed, and a retry after 100 to 300 ms.
The follower that can win now asks again as soon as the other asks. `ElectionTest` shows that case, and real nodes have not been timed with it.

## A failover of 14 s that was none

`chaos --seed=81107 --faults=deposed,lost-majority --duration=60s` broke `available` on busy cores, and did so again. In that run the election took about half a second, and no Java enqueue that was sent after it took over 2.7 s.
The 10.9 s in the report were sends that still queued behind the 20 s outage before it, as a fault begins as soon as all nodes are ready.

The rig keeps the node frozen until 48 cancels are done, and those waited among the outage's calls, for 25 s in all. On waking, the node refused the `run_again` requests in its sockets, as the manual says it must. The check took any refusal after 14 s for a gateway that had given up.
It now excuses just that refusal. Cancels took 7 to 10 s even before the freeze, and we did not trace that further.

## What is left

The incident on 27 two-core servers ran once with the briefing alone (5c7f03916), and once at 4f5bd4a1d, which has the deputies, the line of pulls, fewer reliefs and much other work. The longest healthy wait fell from 23 to 9.5 s, and its p99 from 1,079 to 239 ms.
A zone's cut still cost 6.7 s, its return 3.6 s, and moves of leaders 3 to 9 s. [One cause of such waits](bugs/starved-loop-starves-pulls.md) was found later, and [the hour's logs showed others](calm-failover.md).

- A node can take shards before it has given up others, and so lead twice its share for some seconds after a repair.
- A cold node takes all its shards at once. Two-core nodes were not timed.
- A cut costs the client 450 ms, and the jobs at the lost dispatcher 1.1 s.
- `scripts/rolling-upgrade` failed then, as its `chaos` sent tenants and priorities below format 5 and took their proper refusal for a broken promise. That is fixed, and it has [passed since](closing-checks.md), with CPU to spare. In one void run on starved cores the cluster went forward, back and forward, and `bench` lost none of 660,324 jobs. Its slowest enqueue took 91 s, which is not traced.
