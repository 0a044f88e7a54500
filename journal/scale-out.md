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
