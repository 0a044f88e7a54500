# Ten times the load: the runs

These follow [placing-workers.md](placing-workers.md), [relieving-slow-nodes.md](relieving-slow-nodes.md) and [busy-or-dead.md](busy-or-dead.md). Each row is one run on separate virtual machines, with every job checked.
No run that finished lost a job. The network is a tunnel that uses the machines' own cores, with round trips of 2 ms. In nearly every run some server lost 1.5 to 4.5 of its cores to neighbours, and which one changed by the minute.
The builds changed between tables. "Small" is `brownout-short.json` with payloads of 64 to 256 bytes, and "calm" is its first 25 s with no brownout, judged from 10 s. Times are in ms.

## Three machines, with real payloads

Servers of 8 cores, and three generators. A plain transfer among them sent 160 to 310 MB/s a node.

| Workload | Jobs/s | Enqueue p99, p99.9 | Each node sent, MB/s | Verdict |
|---|---|---|---|---|
| `brownout-short` | 11,250 | 20, 27 | 26 to 27 | Passed |
| | 13,500 | **26**, 40 | 31 | Failed on that alone |
| | 27,000 | **39**, 63 | 61 to 62 | Failed on that alone |
| | 45,000 | **199**, **533** | 103 to 106 | Failed; the last wait was also 110 |
| | 45,000 | **229**, **339** | 104 to 107 | Failed; so did three waits (101 to 216) and the last backlog |
| Calm | 22,500 | 22, 37 | 43 to 45 | Passed |
| | 45,000 | **69**, 95; **197**, **282** (void); **4,965**, **5,803** | 89 to 98; 9 to 186 in the last | Failed. In the last a node lost 2.8 cores, and relieving it swamped the others |
| | 63,000 | **1,716**, **3,388** | 137 to 167 | Fell behind |
| | 81,000 | **6,794**, **7,885** | 149 to 197 | Fell behind, and void |

**The target is missed.** Three machines now share the work evenly and carry 45,000 jobs a second through both brownouts, where they fell behind at 22,500. But the enqueue limit holds only to a quarter of that.
The network does not forbid the rate: 105 MB/s is under half of a plain transfer. Entries took 13 to 18 ms to commit against 4 to 5 under a third of the load, while the threads lagged only 4 ms, so the time is in replication or the disk. Which was not separated.

## Thirty nodes against ten clusters of three

Thirty servers of 8 cores and sixteen generators, with the small workload.

| Shape | Jobs/s | Enqueue p99, p99.9 | Healthy wait p99, worst type | Other misses |
|---|---|---|---|---|
| 30 nodes | 54,000 | **26.5**, 54 | 49, **1,008** | |
| | 90,000 | **31**, 53 | 61, 347 | |
| | 135,000 | **43**, 77 | 65, 235 | The last backlog |
| Ten clusters of 3 | 54,000 | **27.8**, 59 | 71, 565 | |
| | 90,000 | **28.2**, 46 | 67, 577 | |

**The target of 70% is not shown.** It compares the highest rates that pass, and on these machines neither shape passed at any rate tried. At equal rates their enqueue p99 is within 3 ms, so most of the miss is not the cost of being one cluster.
The worst type's wait at 54,000 is a miss of the large cluster alone. The control was not run at 135,000, and neither shape was driven to its limit.

With one node of 30 frozen for two thirds of every 100 ms, at 54,000 calm jobs a second, it was relieved after 3 s. Enqueue p99 was 28 before, 46 in the next 10 s, and 25.9 after that, so it came back but **not within 25**.
Killing one node of 30 at 90,000 a second delayed no enqueue by over 689 ms, and three jobs ran twice.

## 450,000 jobs a second, with 30,000 workers

**This target is missed.** Both clusters took in nearly that rate, but some nodes fell seconds behind.

| Servers, generators | Workload | Enqueue p50, p99 | Connections a node, mean and most | What went wrong |
|---|---|---|---|---|
| 64, 32 | Calm, on new JVMs, while shards split | 234, **14,037** | 9,200, 19,000 | Void |
| 64, 32 | Small | p99 **24,005** | 9,300, 14,200 | Nodes reached their limit of 13,400 connections, and their listen queues overflowed up to 700,000 times. Some enqueues were unanswered and some jobs unfinished at the deadline. The generators' tunnels dropped packets |
| 48, 48 | Calm at 180,000 | 12, **41** | 2,400, 2,600 | Only that, and a p99.9 of 123 |
| 48, 48 | Calm | 46, **7,528** | 5,500, 11,400 | One server lost 4 cores. Relief spread, and the nodes that took the work fell behind, sending 28 MB/s against a mean of 11 |
| 48, 48 | Small | Over 10 s | | The same; stopped after 45 s |

Clients were made to close leftover connections between the two clusters, and relief was made more cautious after the second. The rate was not tried again after that. A server used under 2.5 of its 8 cores throughout, and its tunnel and kernel about 2 more.

`crowd.json` passed on the 64 nodes. 30,000 workers started in one instant with one address; the first had jobs 3 s later, most of the backlog was gone after 4 s, and the rest after 7. Enqueue p99 was 29, but a few took 2.8 s.

## A thousand processes

1,008 nodes, each held to one core, 21 to a machine of 8 cores. They were ready 47 s after launch. Under the first 38 s of `zone-loss.json`, without its slow downstream, the longest wait was **1.24 s**, from 8.2 s, and enqueue p99 was 39.
Five calls in turn for the stats of 40,000 types took **3.9, 1.9, 1.1**, 0.95 and 1.0 s, which is no better than before. Nothing was done about those. Sixty nodes on one machine were not run.

## The second sitting

The same tunnel, and this time NTP held the clocks within a millisecond. [three-machines.md](three-machines.md) has the runs on three servers. Servers here have 4 cores, and payloads are small. Generators lost up to 3.7 cores to their neighbours,
and I dropped the worst two between runs. No run lost a job.

### Thirty nodes against ten clusters of three

Both shapes ran side by side on the same 30 machines, and took the load in turn. The table has enqueue p99 in ms, in steps of 12 s of the calm workload, with 1,200 producers and 12,000 workers. The second pair of runs came after [the mending of the listen queue](real-hour.md).

| Jobs/s | 30 nodes | Ten of 3 | 30 nodes | Ten of 3 |
|---|---|---|---|---|
| 27,000 | 16 | 22 | 30 | 39 |
| 54,000 | 20 | 23 | 25 | 33 |
| 90,000 | 644 | 30 | 28 | 42 |
| 135,000 | 846 | 32 | 37 | 58 |
| 180,000 | 46 | 59 | 43 | 51 |
| 225,000 | 301 | 40 | 54 | 101 |
| 270,000 | 1,195, fell behind | 220, with waits of 2 s | 1,084, fell behind | 121 |

In the first column one generator lost 3.5 cores at 90,000 and 135,000, and its tunnel dropped 25,000 packets. At 270,000 the tunnels of all the generators dropped packets for the large cluster, and hardly any for the small ones.
A producer of the large cluster spreads its jobs over 30 connections, not 3, and the generators' machines used 4.5 cores against 3.5. The servers used 2.5 against 2.2.

| `brownout-short.json`, jobs/s | 30 nodes | Ten of 3 |
|---|---|---|
| 45,000 | **32.8** | 18.8, passed |
| 54,000 | **32.0** | **32.1** |
| 90,000 | **45.7** | **33.0** |

Every other condition held in all six. **The target of 70% is missed:** the control passed once, and 30 nodes never. In that pair the worst generator lost 1.2 cores in the one run and 0.5 in the other, and like runs differ by more than the shapes do.
So the machines decide what passes. [The bare program](three-machines.md#the-floor) itself had a p99 of 26 ms or more with 45,000 small jobs a second on three. By the rate at which they keep up, 30 nodes reached 225,000 and the control at least 270,000, which is 83% at most.

One node was frozen for two thirds of every 100 ms at 54,000 jobs a second, in two runs. The first relieved it after 4 s.

| | Before | First 5 s | Next 5 s | Next 15 s | Last 15 s |
|---|---|---|---|---|---|
| A generator lost 3.3 cores throughout | 61 | 91 | 72 | 46 | 56 |
| A generator's tunnel dropped packets in the fourth window | 29 | 65 | 31 | 142 | 30 |

The p99 is back where it was within 10 s, but **not within 25 ms**, where it had not been before either.

### 450,000 jobs a second

Sixty-three servers, since the host took one of 64 away, and 41 generators of 6 or 8 cores, with 3,000 producers and 30,000 workers. **The target is missed.**

| Workload | Jobs/s | Enqueue p99 | Cores that a server's machine used, mean and most | Connections a node, mean and most |
|---|---|---|---|---|
| Calm | 135,000 | 35 | 2.0, 2.6 | 4,500, 4,900 |
| | 270,000 | 48 | 2.3, 2.7 | 4,400, 4,500 |
| | 360,000 | **1,909** | 2.5, 2.9 | 4,500, 8,100 |
| | 450,000 | **4,820** | 2.7, 3.2 | 5,800, 18,600 |
| `brownout-short` | 450,000 | **6,746** (void) | 2.7, 3.1 | 6,200, 11,100 |

The calm run left 365 sends unanswered and 372 jobs unfinished at its deadline. The brownout saved and finished all of its jobs in time, which no earlier try had done.

The servers themselves used 1.2 of their 4 cores, and the tunnel and the kernel 1.5. The nodes that fell behind had lost about half a core more to neighbours, and resent hundreds to thousands of packets a second. Relief then made it worse, and [has been changed since](relieving-slow-nodes.md#not-flapping).
Connections still grow on a node that has fallen seconds behind, since its clients give it up after 5 s. So the measured limit is about 4,300 jobs a second for each such machine, against 7,500 among 30. Ten times the load would take a hundred of them, which was not tried.

### A thousand processes

1,000 nodes, each held to one core, 25 to a machine of 6 or 8 cores, were ready 52 s after launch. Under the same first load as before, the longest wait was **190 ms**, from 1.24 s, and enqueue p99 was 24 ms. Which change did that was not separated.

Stats for 40,000 types took **3.0, 2.0, 1.6, 1.1 and 1.5 s** in the first five calls, straight after the types were made, and 0.44 to 0.77 s in eight more a quarter of a minute later. Joining the lists by merging, in place of hashing them at each level, came between the sittings.
So the target of 1 s is met once the code is compiled, and missed before. Even in the later calls the compiler was the busiest thread of the node that was asked.

### Sixty nodes on one machine

`smoke.json` at scale 10 on 25 cores had an enqueue p99 of 1,391 ms, with the servers using 22 cores. Sixty JVMs were each optimising the same code. Without the optimising compiler it passed, with 38 ms, so `bench` and `dev` now start nodes that way when they outnumber the cores.
**That pass did not repeat.** Two later runs were void, with 1,879 and 1,457 ms. The host stole up to a fifth of the first, and in both the machine was nearly full while the servers got only 12 to 14 cores, where the pass took 19.
On idle virtual machines of 8 cores, 19 nodes at scale 3.2 are the same load for each core. Three runs had 54, 74 and 76 ms, of which the last two were void by the generator's lag, against 879 ms with the optimising compiler. So the change holds, but the test has no room to spare.
