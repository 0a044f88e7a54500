# Jobs saved after `accept-risk` are lost if their shard was splitting

**Open.** **Found by** reading the salvage code, and shown by an independent, model-run script on real nodes. A shard that was being split lost its majority, and went on from a survivor that was behind.
Of the jobs that were then saved, 25 of 1,660 and 25 of 2,420 never ran, and a look-up gave 404. A control run lost none of 660. It was not run against 5226a23d.

**Cause,** by reading. The parent gives out again the numbers that its survivor never had. The child has copied jobs under those numbers, and asks only for later ones (`Pass.ask`). The parent then deletes the new jobs as strays.

**Not tried.** Starting the child's import again when the parent's epoch has changed.

**Test.** None yet.
