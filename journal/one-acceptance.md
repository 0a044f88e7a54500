# Why one loss took three runs of `accept-risk`

## The problem

In an independent, model-run test with one node dead, one killed and one catching up, three of four runs needed three rounds. A seeded test on simulated nodes then failed for all six mixes of faults that it tries.

A survivor that was catching up [sets its replicas aside](bugs/survivor-ahead-of-its-log.md) when it learns of the loss. That undid the acceptance in three ways.

- Its peers had settled with its log as their floor, and that log was now gone.
- Its node began a new life, in which every replica must hear from all its peers again, the dead one too.
- Its other replicas share the index and were emptied with it, which could cost their shards a majority.

## Options

| Option | Against it |
|---|---|
| The command repeats itself until all is well | It would also accept a second, real loss, and the Java client would need the same loop |
| Infer the acceptance from a term that is ahead of every log | A replica that is an hour into its catch-up looks the same when two more disks are lost |
| A file that tells the next life to go on | An old copy of the disk would vouch for itself |
| Say [farewell](farewell.md) before setting aside | It needs a leader, and the shard has none |
| Set only the one shard aside, with no new life | It needs a copy of part of a live index, and the peers' floors would still be out of reach |
| **Keep the acceptance in memory until the group has a leader** | A crash of every node that knows of it forgets it |

Only the last was built.

## The design

A replica remembers which nodes were silent when the risk was accepted, and tells the peers that poll it. If its floor is out of reach once all others have answered, it goes on again. Hearing of a leader ends that, so a later loss waits for an operator.
At first only followers forgot it, and the leader let the next loss pass in silence. `LostMajorityTest.anAcceptedRiskDoesNotCoverTheNextLoss` found that.
A review then found that a replica which was cut off before it heard of the leader kept the acceptance for good, and passed it to the victims of the next loss. The test after that one failed in all 8 seeds.
A plain time limit would cut short a slow set-aside, so a replica forgets only after a minute without word from a majority. A second loss within that minute counted as the first, [until a new run ended it too](bugs/acceptance-covers-next-loss.md).
Five seconds was tried first. In 1 of 72 runs of `SplitAndLossTest` the empty nodes opened their replicas later than that, and the shard waited for a second acceptance.

A node that sets its replicas aside hands each one's term and floor to its next life, in memory (`Standing`). The process knows what it had acknowledged, so it need not ask. A shard that had a leader then may go on at a risk by itself, as all that it can lack is in the files.

In `OneAcceptanceTest` every shard went on in 30 seeds of each mix. On real processes, two lost disks and a survivor in mid catch-up took one run.
