# One full disk of three had enqueues refused

**Fixed. Found by** simulator seed 820002655 at a372317d.

**How it showed.** 180 enqueues were answered `quota_exhausted` with 0.6 of 6.3 MB live. Two of the three disks were three quarters empty.

**Cause.** One follower was full of files that it had set aside. The new leader took a burst of held enqueues, and was over twice its memory until it had spilled.
`Room` ranks that state below a full disk, as such a replica follows nothing. So the best that a majority had was a full disk, which refuses.

**Fix.** Jobs are refused only if every majority of the replicas that answer has a full disk. Otherwise they wait for the spill.

**Wrong guess.** That set-aside copies had filled the quota. They had filled one, and a refusal needs two.

**Test.** `HandoverTest.oneFullDiskBesideAReplicaThatIsOverItsMemoryRefusesNothing`, which failed before the fix.
