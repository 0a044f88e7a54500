# A command's background process outlived its job

**Found by** an independent, model-run test of the clients, on real processes.

**How it showed.** A command put a process in the background through a subshell, and passed its `max-run`. After three attempts all three processes still ran.

**Cause.** Only descendants were killed, and a process whose parent has exited is none.

**Fix.** The command's [session](ctrl-c-cuts-running-commands-short.md) is killed too. A daemon, which has left both its parent and the session, still runs on.

**Test.** `CommandProcessesTest.anOverrunEndsTheProcessesThatLeftTheirParent`.
