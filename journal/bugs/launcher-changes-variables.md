# The launcher changed variables of the commands that `work` ran

**Found by** reading, in an independent, model-run test of the clients. A caller that had exported `home`, `lib`, `jdk` or `classpath` saw the launcher's values in its handlers.

**Cause.** A shell script's assignment to an exported name changes what its children get.

**Fix.** The launcher works out its command in a function whose variables are local.

**Test.** `EverydayUseTest.aCommandGetsItsCallersVariablesWhateverTheirNames`.
