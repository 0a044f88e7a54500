# How does someone who is paged late see when an incident began?

**The problem.** In a model-run trial in Chromium, a page that was opened well into an incident had empty charts. Its headline named the type that was furthest behind, which was a later casualty.
The cluster kept nothing but the present. A history had to cost jobs nothing, stay small with any number of types, queues and nodes, and outlast the faults that it describes.

## Who keeps it

| Option | Verdict |
|---|---|
| Each gateway polls the full statistics | Not built. Messages grow as the square of the nodes, and a restart forgets |
| One node polls them | Not built. Each call holds up both loops at a stretch (see below), sends up to 5 MB, and reads the index where types outgrow memory |
| Each node keeps its own share, and a question sums them | Not built. A dead node takes its past with it, just when that is wanted |
| In the control group's log | Not built. It stops without a majority, and is synced |
| **The control group's nodes keep a copy each, and take turns to sample** | Chosen |

There is no leader. Every 10 s each keeper, 1.8 s after the one before, asks the others for news. If no sample of that span has come, it takes one through the tree of statistics.
Copies merge in any order and any number of times. So one pair of messages serves for replication, for catching up after a restart, and for a node that is no keeper to answer a client.
A sample takes three messages a node, and 12 to 40 among the keepers. `HistoryTest` holds 40 nodes to five a node. It was not run on a thousand.

Each copy is also a file, for a lone node. It is not synced, so that it adds nothing to the log's waits for the disk.

## What a node gives

A sum for each queue, and the types in trouble, cut to a few hundred rows at each level of the tree. The dispatcher's worst types need not be the log's, and a type that only one lists would have no cause or no count.
So the request names the types that have open episodes, and every node reports those.

Rates are worked out at each leader, from what its counters gained since the last census. Sums of counters would fall at every failover.

## What it costs

Nothing was added to a job's path. Each tier visits 256 rows a tick, or a hundredth of them if that is more.
These are the threads' CPU times in one run of each workload at scale 0.15, on three nodes that shared six cores. Each cell has the median of about 30 censuses, and the greatest, in ms.

| | brownout-short.json | many-types.json |
|---|---|---|
| Types at a dispatcher, median | 3,700 | 15,900 |
| The log's loop: to begin | 0.3, 3.7 | 0.3, 6.7 |
| Its longest slice | 0.3, 1.0 | 0.4, 1.3 |
| All its slices | 2.1, 3.9 | 3.8, 7.0 |
| The dispatcher's longest slice | 0.7, 6.1 | 1.7, 5.6 |
| All its slices | 5.0, 10.6 | 23, 30 |
| For comparison, the full statistics' rows at a stretch: the log's | 1.4, 2.5 | 3.4, 7.8 |
| The dispatcher's, for which both loops wait | 2.1, 7.6 | 8.6, 20 |

That is 0.05% of a dispatcher's thread with 4,000 types, and 0.23% with 16,000. Slices cost more in all than one pass does, probably as each begins with cold caches, but the longest wait is a third to a seventh as long.
The greatest figures are probably each node's first census, which loads classes. A slice still grows with one queue's types, as it copies the references to them.

In [two pairs of runs](fast-path-steps.md#what-two-other-changes-cost) of `many-types.json` at scale 0.7, a job took 163 and 166 µs with the history, and 162 and 161 without. **Both runs with it failed,** as the worst type waited 1.5 and 4 s, against 0.6 without. The seeds differed. In [three later pairs](fast-path-steps.md#after-the-close) on equal seeds, the long waits did not come back, with or without the history.

Counting the retries that have fallen due in memory takes a look at every job with a status. The census looks at 1,024 and scales up, which is why its counts are approximate.

Asking for a type's cause also classifies it, as the scheduler's next look would. That was so for every scrape of the metrics, and now happens without one too.

## Telling it

The server records, and the page groups episodes into incidents (`incidents.js`). Types that wait for workers belong to a slow or hung type of their queue that was in trouble then. Of the culprits that came within a sample of the first, the one with most jobs is named.

| Trial on real nodes, with the page opened late | Headline |
|---|---|
| Four of 4,000 types turn slow, beside an old pause, a rate limit and a queue with no workers | The busiest slow type, and slow handlers |
| brownout-short.json at scale 0.04, with the database slow for 105 s | One incident of 171 types, and slow handlers |
| A lone node with one type hung and one slow, before and after a restart | The hung type, within a second of the true start. The slow one was listed 2 to 3 s late |

**What failed.**

- The first trial's headline was wrong in both time and cause. A type had lagged while the nodes warmed up, and turned slow under a minute later. An episode then outlasted a minute's lull, so the two were one.
  It now outlasts one missed sample, and a type that turns slow long after it fell behind dates from then.
- Under a load generator that was short of CPU, a slow type had "No workers" for a moment. So each cause has its last sighting too, and one that a single sample gave names no incident once it has passed.
- A slow type with few jobs falls behind and catches up again and again, and each time was an incident of its own. It now joins the one that is going on in its queue.

## After a lone node restarts

A dispatcher that starts in an incident has no earlier run times, and learns the slow ones as the norm. It cannot tell a slow type from a long one, so it says that the workers are busy.
The page keeps the history's cause while the type runs at least half as long as at its worst, or has running jobs and none that has ended. `status` and the metrics do not.

In that trial, 11 of a queue's 12 pollers had hung. After the restart the twelfth was a lone poller, which [is never refused](left-leases.md). It hung too, and the healthy type was 38 s behind when the trial ended.

## What is left

- A token for one small queue among many sees gaps, as only 16 queues are kept by name.
- Forecasts still begin when the page is opened.
- Dead letters are in order of time only within what the page has loaded, and it says so. The cluster lists them by shard and type.
