# An idle shard's first jobs waited for a second commit

**Found by** `ChaosCommandTest`, in CI at f3db0b48.

**How it showed.** Two of a run's first jobs were offered 1.10 s after they were saved, with no fault. Commits took 340 to 680 ms then, as other tests shared the machine.

**Cause.** A shard opens a session with a dispatcher when it first has a job for it, and closes it after ten idle seconds. The session must be logged before it opens, and that began only once the job had committed.

The history of that run was not kept, so the link is inferred. With disks of 350 ms, the simulator gave the same picture: first jobs were offered 573 to 783 ms after their saving, and later ones at once.

**Fix.** `Admission` tells the relay of a job as it is decided, so the session and the job commit together. A session that is still opening is not closed as unneeded.

**Wrong guesses.** That it was a cold JVM's lack of CPU. Runs on four cores were late by 20 s, on 0.3.0 too, but the kernel showed them starved, and the failed second was not.
The first form of the test slowed every disk, and still failed after the fix: the job is pulled, which takes one read.

**Cost.** One look-up by queue name for each enqueue. It was not measured.

**Left.** A delayed job that falls due at an idle shard still waits for one commit.

**Test.** `FirstJobTest`. Without the fix its three jobs came 118 to 309 ms after their saving.
