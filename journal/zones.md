# One check of zones

**The problem.** On 27 machines, four splits began 1.9 s into a zone's outage. They failed to form, and started again with two of three copies in one zone. [An earlier fix](bugs/split-ignores-zones.md) had put a check into `ShardPlan.split`,
but five other places also chose voters, and each only *preferred* the emptiest zone among the nodes that answered just then. A test of the planner showed the same fault in repairs: a dead node's copies went to another zone if its one neighbour was restarting.

| Rule | Outcome |
|---|---|
| Copy the check into `refound` | Not built. It leaves the repair wrong, and the next plan can forget it again |
| No plan may crowd a zone more than the group does now | Not built. A zone that is gone for good would leave every shard on two copies for ever, and its last node could never be removed |
| No plan may crowd a zone more than the group does now, *while the members allow better* | Chosen. A silent member counts for exactly as long as its own replicas are awaited, so there is no new timer |
| Abandon a split that cannot keep its spread | Not needed. A forming group holds no job, so it can just wait. Dropping it would also free the highest shard ID, which must never be used twice |

`Zones` has the rule. `MovePlan.retarget` asks it for every move, and `ShardPlan` for every group that it forms.

**A choice.** A repair whose zone is full still crowds another zone. Two copies survive no further failure with the shard in service, and nothing says that room will come. A split has no such hurry, and waits.

**Tests.** `ZonesTest`. Three of its four cases fail without the rule; the random one does so at its first seed.
