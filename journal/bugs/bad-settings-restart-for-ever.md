# Most mistakes in a node's settings exited 1, which systemd retries for ever

**Found by** an independent, model-run test of the operator's tools.

**Cause.** Only the option parser's own errors had the exit code 2.

**Fix.** So has every mistake that is found in the settings themselves. A name that does not resolve, or a file that is missing, still exits 1, as either may be ready at the next try. It costs nothing.

**Test.** `EverydayUseTest.mistakesAtStartAreNamed`.
