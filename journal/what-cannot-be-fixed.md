# Which faults are beyond any fix

Eleven bugs were said to be beyond any fix, each because two histories look the same to the nodes and need opposite answers. A model that had written neither the code nor the arguments checked each, by looking for any byte that differs between the two. The verdicts are model-labelled.
What holds is in [the limits](../docs/reference/guarantees.md#limits), and is no longer a known issue. The tests that are expected to fail stay, as they play the history that loses.

| Fault | Verdict | Why |
|---|---|---|
| [A held-up bare cancel, `run_again` or `PurgeQueue`](bugs/delayed-http-copy-looks-new.md) | Holds | The bytes and their times are the same if the caller has just sent it. Refusing bare requests would close it, and break every caller that follows the manual |
| [Two old disks](bugs/two-old-disks.md) | Holds, more narrowly than it was stated | It needs the third disk to lack the later jobs too. On real nodes whose third had them, 100 of 100 were kept, whether that node stayed up or restarted. Without it, the disks are those of a power cut |
| [A finish that only lost disks held](bugs/salvage-lacks-every-finish.md) | Holds | What remains is an unfinished job. Making a letter of every job of the surviving copy would trade a few reruns, which handlers must bear anyway, for a backlog that stops |
| [A handover that only lost disks held](bugs/parent-forgets-handover.md) | Holds, for another reason | "It never happened" is no twin, as the child knows. But the child tells the control group, or every node while that is down. So the case needs the child to be silent, and its twin is a dead child that never took over. Not waiting for the silent is what `accept-risk` means. This is from reading `Heartbeats` and `SplitAndLossTest` |
| [An only copy's results](bugs/salvage-scrambles-order.md) and ticks | Holds, for another reason | Whole records of results may be left, as when only the log is damaged. But the lost part may hold a later job of any ID, so showing one could be a wrong answer |
| [An only copy's bad block](bugs/bad-block-is-never-read-again.md) | Holds | A block that will come back reads just like one that never will. Waiting for the first stops the node for good in the second |
| [A checksum that collides](bugs/wide-damage-mended-as-one-bit.md) | Holds | No checksum is exact. The higher odds, for files with no second sum, are a choice: not mending those would stop an only copy for every flipped bit there, which is far likelier |
| [Two clocks at a cold start](bugs/two-clocks-at-a-cold-start.md) | Holds after a reboot | Nothing then measures the outage |
| A step of every clock across a full stop | **Did not hold, and is fixed** | See below. It still holds if the machines reboot |
| A paused lone node | Holds | Every clock that it can read has stood still |
| [A hang beside a long lease](bugs/hang-beside-long-lease.md) | Holds | The dispatcher hears two polls and then nothing, either way. Only the long lease's next report differs, up to 12 hours later |
| [A crash that takes the dispatcher too](bugs/suspects-charged-across-a-drain.md) | Holds | Only the dead dispatcher knew what else that worker ran. Recording every lease first would tell, at the price of a commit before each start |
| ["Empty" beside a shard that is cut off](bugs/workers-stay-at-cut-off-node.md) | Holds | That side cannot tell it from a dead shard, and only an error moves a caller that reads no hint. The hint's 30 s are not forced by this: they are the time in which a node is marked as down |

## What 0.5.0 added, checked again

A second model that had written none of it read each argument that 0.5.0 added to the limits, and each change that programs notice. All of this is from reading, but for the first two rows.

| Case | Verdict |
|---|---|
| A lease that a paused leader records | **Did not hold, and is [fixed](steady-cluster-time.md)** |
| A paused dispatcher starts a cancelled job | **Did not hold.** It is [fixed](bugs/paused-dispatcher-starts-cancelled-job.md) |
| A job that has just begun expires behind a cut link | Holds. Whichever of the start and its record comes first, a cut can fall between them. Recording first makes a job that never began start late |
| A pause that no peer shows | Holds where the peers were paused too, or there are none. Where they are only silent it is a choice: an only copy would otherwise date nothing while they are down |
| A shard with no whole copy forgets its rates' last starts | The stated reason did not cover it, as a later start is a reason to wait. It is a choice between two promises: [waiting](bugs/salvage-forgets-starts.md) would hold back a daily job for a day. So `SalvagedRateTest` cannot demand the old spacing |
| Dead letters and SQS numbers from before format 6 | Hold. The bytes were never stored |
| An extension whose caller has hung up is dropped | Holds. A request and its hang-up that arrive together may have waited behind a cut link, while the caller had another length confirmed elsewhere. A repeat of the last length, and a first extension that shortens nothing, are safe, and are made |
| `GetQueueUrl` past 5,000 queues | Holds while the record is in the map. A drained queue that did not fit looks like a name that was never used, and to find both would be a wrong answer for the second |

## A step while every node is stopped

The twin was "a longer outage". But a machine that has not rebooted has a boot clock, which no step moves. Most full stops are of that kind, such as an upgrade's, or any restart of a lone node.
On a real node that was restarted with its clock an hour ahead, jobs that were delayed by half an hour ran at once.

**Fix.** `control/time` also stores the machine's boot ID and uptime. A node that starts in the same boot works out the gap from those, and the usual rules take it off.
Storing only when the machine's own clock was stepped was the other choice. It would take the correction of one wrong clock for a gap.

**Tests.** In `SteppedClocksTest`: `aStepWhileEveryNodeIsStoppedEndsNoDelayIfTheMachinesStayUp` and `clocksThatWereAheadAndArePutRightDuringAStopLeaveNoGap`.
