# One shard with no leader stopped every bulk change (K53)

**Found by** reading. A simulated cluster showed it: with one shard down, a client got no bound. The change failed, and touched nothing.

**Cause.** [A bound](../removal-bounds.md) is the latest of all leaders' times, and each shard ties it to a place in its log. `Sweeps` also takes the shards in order, and stopped at the first that failed.

**Fix.** Once a shard has timed out, `SweepRun` goes on through those that answer, and then fails. If it has no bound yet, it takes the latest of their first answers, and uses it only on them.
That bound never leaves the run, and the cursor stays where it was, so neither needs a new form.

**Cost.** Such a call fails up to a second later.

**Test.** `CutOffTest.aPurgeBesideAShardWithNoLeaderEmptiesTheOthersAndThenFails`, which failed without the fix.

**That left HTTP.** A purge or deletion there still got no `to_ms`, and a request with `run_ms` could not pass the silent shard.

| Option, weighed on paper | Against it |
|---|---|
| Give out the bound of the shards that answer | A silent one that returns has no tie, and its clock may have been ahead. A purge could succeed and leave its last jobs, or take jobs restored since |
| Take a bound for each shard as the sweep gets there | A late copy would take new bounds |
| A bound that names the hashes that it covers | Safe, but it needs a new form of `to_ms` in each client |

**Tried.** The first option was built, and makes that test pass. The Python client then purged a queue on three real nodes with one copy, once with each node dead:

| Dead node | Reachable jobs left |
|---|---|
| 1 | 37 of 37 |
| 2 | 19 of 42 |
| 3 | 0 of 41 |

Each call ended as `Unknown`. That client sends one step a request, and its cursor cannot pass the silent shard. So a bound alone is no fix, and it was undone. A fix also needs a cursor that names the shards still to do, which every node must be able to read.

**The second fix** is that cursor (`SweepCursor`), and it replaces the first fix's spans. Each range of hashes is to do, done, put off or left out.

- A range that had no say in the bound is *left out*. The bound is never used on it, and the change ends in a failure once the rest is done. Over HTTP that bound comes as `bound_partial`, with its cursor. An earlier client takes the 503 as before, so nobody gets the bound without its limits. This is the third option, with no new form of `to_ms`.
- A change that brings its own bound first asks each shard whether it answers, and *puts off* one that takes a second. It cannot simply give up on a request, whose count would be lost.
- With `Tidewater-Step`, putting off is a step of its own, and only on a first try. Otherwise two tries of one step could work on two shards, and count only one.

It costs such a change one more commit for each request and shard. `LeaderlessShardTest` replaces the test that wanted a plain bound beside a silent shard, which would have been unsafe.
