# What nothing reaches, and what is written twice

## The problem

0.5.0 replaced several mechanisms, and the product still grew from 134,000 lines to 153,500. We supposed that much of the old code had been left behind. **That guess was wrong:** about 110 lines were.

## How we looked

| Search | Found |
|---|---|
| Every call and field read in the class files, through overrides and lambdas, repeated until nothing more fell | 182 methods that no product code calls. Most are the faults of `world` and the dispatcher's recount, which the simulator uses. A dozen had no caller at all |
| Messages that nothing makes or matches, enum constants that nothing produces, constants and options that nothing reads | None. Metrics are read from the same statistics, and none of those was unread |
| Components of messages that nothing reads | `mapVersion` in `Done` and `PolicyState` |
| Optional components of messages that every sender now sets, from the compiler's trees | Seven of 123, each with a test for null or a few |
| Comparisons of the cluster's format | All belong to [the one-stop upgrade](one-stop-upgrade.md), or read older data. None serves format 5 or 6 |
| Runs of six or more lines that 0.5.0 added and that stand twice | 440 pairs, most of them alike only in shape. Three were logic. The rest are tests, lists of fields or of a record's components, a few lines around calls that differ, and the options of `tenant set` and `policy set`, whose help differs |

The search is blind to reflection: the codec's generated classes call four methods that seemed unused, and `Records.with` sets components by name. It also missed a map that was only written, which showed once its reader had gone.

The three repeats are now `QueueFilter` with `TypeFilter`, `RequestCaller` and `NoRelay`. [Seats](seats.md#what-seats-did-not-replace) replaced none of the five mechanisms that they were meant to.

## What stays, and why

| Code | Why |
|---|---|
| `Tidewater.freeze` and `thaw` | They are hooks for tests, but the manual has offered them for users' own tests since before 0.5.0. Moving them would break those, and delete nothing. The gateway itself uses `abort` |
| The unread and always-set components | Each costs a line or a few, and removing them changes messages just before a release |
| Short constructors of messages that only tests call | Without them dozens of tests would spell out their nulls |
| `TurnTaker` | Both the simulator and the server's tests use it, and only `server` is below both |
| `Purge`, `Survival`, `RestoredPart` and `Lineage` | Nothing uses what they hold, but released data has them |

## Packages in `log/lead`

Its 79 classes were divided by job, by moving files and nothing else. The cost is that about 300 classes and members became public. The packages are not layers: `ShardLeader` makes every part, and `Proposals` and `Transitions` call a few of them.
