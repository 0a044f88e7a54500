# A command under `timeout` outlived a killed `work`

**Found by** an independent, model-run test of `work`. The command wrote after the later jobs of its order key had.

**Cause.** The sentinel killed only the process group of each session's leader. Once [a shell led the session](work-completes-failed-setsid-command.md), `timeout` could start a group of its own.

**Fix.** The sentinel takes what an overrun does: the whole session and every descendant. It stops each process that it finds, looks again until there is no new one, and then kills them all.
A process that has left both its session and its parent still runs on.

**Test.** `CommandProcessesTest.evenThoseInAGroupOrSessionOfTheirOwn`. The survivor in `aProcessThatOutlivesAKilledWorkerReadsTheWholePayload` must now leave its parent too.
