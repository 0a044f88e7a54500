# Ctrl-C gave the commands of `work` no grace, and completed jobs half done

**Found by** an independent, model-run test of the clients, on real processes.

**How it showed.** SIGINT went to the process group, as from a terminal. All six commands stopped at once. Two that exit 0 on an interrupt had their jobs completed, and two that exit 1 were charged an attempt.

**Cause.** Commands ran in the worker's process group, and `work` guessed from three exit codes whether one had been signalled.

**Fix.** Each command leads its own session. That does not escape a signal to a whole cgroup, so an idle shell, the `Sentinel`, runs beside the commands. If it does not answer once a command has ended, the exit code is not trusted, and the job goes back at no cost. The sentinel also kills the commands if `work` is killed, which a SIGKILL to the group no longer would.

**Options that were weighed, and not built.**
- Distrust every exit after a stop signal. Every job that finishes in its grace would run again.
- Call `posix_spawn`. Closing the other descriptors needs glibc 2.34, and the flags differ by system. The program `setsid` needs neither, but its failure to run a command has to be read from its message.
- Keep a shell between `work` and the command, so that the command leads no group. The command would no longer be the worker's child, nor run without a shell.

**Cost.** One more `exec` for each job, not measured. A command has no controlling terminal, and Ctrl-Z does not stop it. It also [broke commands that use `setsid`](work-completes-failed-setsid-command.md), at first. A signal to a command alone, or to `work` and its commands but not the sentinel, cannot be seen.

**Test.** `CommandProcessesTest.ctrlCLetsACommandFinish`, `.aSignalToEveryProcessCompletesNothing` and `.aKilledWorkerTakesItsCommandsAlong`.
