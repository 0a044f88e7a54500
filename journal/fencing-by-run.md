# Only one process is ever a given node

## The problem

[The returning-replica rule](returning-replica.md) assumed that a node's last process is dead when its next one starts. [One that was only frozen](bugs/replaced-node-splits-the-cluster.md) gave the node two votes.

## Options

| Option | Outcome |
|---|---|
| Stop a process whose address the map has changed | Built first, and dropped. Two pods can share a name, and a peer's map can be old |
| Peers remember only the process that they last helped | A peer that missed a restart cannot tell the new process from an old one. Recovering again for its sake could stop a healthy majority |
| Number the runs by the clock | A wrong clock would stop the wrong process |
| Keep the runs in each group's hard state | They would go with a replica that moves away or is set aside |
| **Count the runs, and keep them in files of the node** | Built |

The middle three were weighed on paper.

## The design

A process takes the number after the one on its disk. Peers heed the highest that they know, and of two equal ones the first. So a process on an old or empty disk is refused, hears the right number, takes the next, and recovers anew.

- A peer stores a run before it answers its poll, readmits it, or acknowledges the entry that readmits it.
- With five replicas, or after a move or a lost disk, a voter may never have heard the new run. So votes, polls, probes and entries that are not proposals carry the group's latest runs. Any majority with the old run in it then has a member that says so.
- Word of a later run voids the earlier one's votes and answers.

A higher number alone does not prove a successor. Runs that reached only one peer and died can outnumber a later one on an empty disk. So a run names its last four forerunners, in 16 bits each. A process that is named stops. One that is not takes the next number and recovers, which is always safe.
More than four behind, it stops if it has taken part, runs are stored, and the other run [began later](bugs/emptied-node-takes-itself-for-replaced.md).
A run's start is its clock's time, but later than that of the run that it follows. So no wrong clock hides a successor. One can still make a dead run look like a successor, which a restart mends.

## A wrong guess

**"Store the number at every start."** A replacement that restarted before it had met any peer counted past the old process without naming it, and the old one then took over from it. Nothing was lost, but the wrong process stopped in 164 of 2,000 seeds. A first run is now stored only once it has settled.

## The model

With `GHOST`, node 0's old process goes on voting and acknowledging. It does not lead, and the numbers are not modelled: `ReplacedRunTest` covers those.

| Voters | Terms | Entries | Rule | States | Result |
|---|---|---|---|---|---|
| 3 | 3 | 2 | None | 148 | Fails |
| 3 | 3 | 2 | Whole | 1.1 million | Holds |
| 5 | 2 | 1 | Only those that were polled know | 2.1 million | Fails |
| 5 | 2 | 1 | Whole | 3.3 million | Holds |

## What it does not cover

- A process of 0.3.0 names no run. It is heeded until the cluster is at format 6, so that a rollback works. Until then, too, runs are kept only in memory.
- A disk that was too full for the two files keeps runs in memory until it has room. Refusing to take part would keep it from draining. It learns them again from its peers after a restart.
