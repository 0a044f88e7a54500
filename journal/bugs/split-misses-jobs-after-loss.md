# Jobs saved after `accept-risk` were lost if their shard was splitting

**Found by** reading the salvage code, and shown by an independent, model-run script on real nodes. A shard that was being split lost its majority, and went on from a survivor that was behind.
Of the jobs that were then saved, 25 of 1,660 and 25 of 2,420 never ran, and a look-up gave 404.

**Cause.** The parent gave out again the numbers that its survivor never had. The child had copied jobs under those numbers, and asked only for later ones. The parent then deleted the new jobs as strays.

**Fix.** The child's leader takes pages from only one epoch of its parent (`Provenance`). On meeting another it takes no more, and its heartbeat has the control group found a fresh child. Nothing is stored, so this holds in every cluster format.

A dropped child's replicas used to be deleted only if the map had lost nothing since the child formed. Otherwise they were salvaged, which would now run finished jobs again. A replica's own log therefore decides (`Opening`):
one that never saw its shard open has only copies, and one that did is salvaged.

| Option | Why not |
|---|---|
| Start the import again in the same child | A store cannot go back to lower numbers, and neither could a replica that catches up from it |
| The parent skips numbers after a loss | The child has still dropped jobs that the survivor has, and repeats of those would be answered `duplicate` and never run |
| The child gives the jobs new numbers | Their leases would be void |
| The parent gives up its range at once | It needs a map that knows of the split, and leaves the child a mix of two states |

**Cost.** The split copies its jobs again. A new leader of the child cannot tell where its copies are from, so any change of leader also starts the split again if the parent has ever had an accepted loss.
If the parent had given up its range by then, that range waits for the fresh child, and so for the control group.

**Tests.** `SplitAndLossTest.parentsThatGoOnFromAnEarlierStateRunEachLaterJobOnce`, and `LossInMidCopyTest.aChildWithCopiesFromBeforeALossTakesNoRange` for format 3. The script lost none of 1,540 in one run.
