# `work` failed a command that signalled its own process group

**Found by** an independent, model-run test of the clients, with no fault.

**How it showed.** A command ignored SIGUSR1, sent it to its group as a supervisor does, and went on to exit 0. `work` reported exit code 138 at once. The retry ran beside the first run despite a `concurrency` of 1, and the job died.

**Cause.** [The shell that waits for a command](work-completes-failed-setsid-command.md) shares its group, and outlasted only HUP, INT and TERM. Its own death passed for the command's.

**Fix.** It traps every signal that it can. The command still starts with none ignored or blocked.

**Test.** `CommandProcessesTest.soDoesOneThatSignalsItsOwnGroup`, which failed before. The real job now completes after one run.
