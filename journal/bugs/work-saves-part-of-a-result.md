# `work --result` saved part of a result

**Found by** an independent, model-run test of the clients, on real processes.

**How it showed.** The command logged by `exec > >(tee -a LOG)`. Of 600 jobs, 47 to 66 were completed with part of their 40 KB, or none of it.

**Cause.** When a process exits, Java keeps what is in its pipes and closes them. `tee` had yet to write the rest. `result()` also took what it had after a second.

**Fix.** `work` makes its own pipes, for standard error too, and reads a result to its end. The cost: under `--result`, a child that keeps standard output open keeps the job running, up to its `max-run`.

**Test.** `CommandProcessesTest.aResultIsReadToItsEnd`.
