# How the consensus module is divided, and who may write what

## The problem

One package of 45 classes mixed Raft with the write-ahead log. Classes read one another's fields in 323 places, three of them wrote the commit index,
the names were private ones, and nothing checked Raft's own rules while a node ran.

## The layout

| Package | Holds | Depends on |
|---|---|---|
| `consensus` | What other modules use: `Consensus`, `Group`, `StateMachine` | |
| `consensus.raft` | `Replica` and its roles, `Progress` for each follower, `ReplicaRecovery`, the messages | `wal`, `state` |
| `consensus.wal` | The shared log, its recovery, and a `GroupStore` for each group | `state` |
| `consensus.state` | `Entry`, `EntryLog`, `Membership`, `HardState` | |

Two packages were the plan. But both need entries and memberships, and putting those in `wal` would have made a quorum a matter for the disk. Hiding the log behind an interface, as etcd does,
was weighed and dropped: the log moves a group's uncommitted entries to free a segment, so it must know each group's indexes anyway.

Every field is private, which `ArchitectureTest` keeps so. The roles still reach one another through `Replica`, so they remain one object in several files. What has changed is that none can write another's state.

## Invariants

`GroupStore` alone moves the commit, applied and durable indexes, and checks each move. Terms never fall, a replica votes once in a term, a committed entry is never replaced, and entries are applied in order
once they are committed and on disk. `Leader` checks that it has its own vote on disk, that it reaches its floor, and that it counts copies only of its own entries. `Replica` checks
that it acknowledges only what is on disk, and takes part only between settling and its farewell. A breach stops the node, since a replica that is wrong about its log could spread that.
Each check is a comparison or two, and builds no text unless it fails.

Damage is the one thing that may take a committed entry. It used to share `truncateAfter` with an ordinary conflict, which silently lowered the commit index for both, and now has a method of its own.

## Words

Older entries of this journal keep the words of their time.

| Was | Is |
|---|---|
| Standing, peer, signal, machine | Hard state, progress, Raft message, state machine |
| Trial, take-over, marker | Pre-vote, timeout-now, no-op |
| Poll and answer; `Returning` | Recovery request and response, as in Viewstamped Replication; `ReplicaRecovery` |
| Cargo, trail, stir | Admission by space, lazy replication, mark dirty |
| Life, hollow | Incarnation, empty replica |
