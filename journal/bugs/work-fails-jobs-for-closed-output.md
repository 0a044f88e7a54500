# `work` failed every job once its output had no reader

**Found by** an independent, model-run test of `work`. Under `work -- cat | head -1` it went on taking jobs, and failed each with exit code 141.

**Cause.** Commands share the worker's standard output. `work` never writes there itself without `--json`, so it took each failure for the job's.

**Fix.** When a command fails, `work` asks `poll` whether that output has lost its reader. If so, the job goes back at no cost, and `work` exits 1.
The exit code could not tell: Python exits 1 on a broken pipe, and a script's own pipeline can give 141.

**Test.** `CommandProcessesTest.aWorkerWhoseOutputHasNoReaderGivesItsJobBackAndStops`.
