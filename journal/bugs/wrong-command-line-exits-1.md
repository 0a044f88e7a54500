# Some wrong command lines exited 1

**Found by** an independent, model-run test of the commands.

**How it showed.** `work --slots 0` and `work --count 0` exited 1, where the manual gives 2. Nor did it say that `work` exits 143 after SIGTERM.

**Cause.** Only the parser's own complaints gave 2. A command's checks of its options were plain failures.

**Fix.** Those checks throw `UserError.misuse`, in every command. A value that the client library or the cluster refuses still gives 1. The manual says so, and names the codes after a signal.

**Test.** `EverydayUseTest.aWrongCommandLineExitsWithTwo`. All five lines failed before.
