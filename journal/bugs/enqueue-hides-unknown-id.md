# `enqueue` of one job did not say that it might be saved, nor under which ID

**Found by** an independent, model-run test of the commands.

**How it showed.** With two of three nodes paused, `enqueue --payload-file` said only "no answer within 4000 ms". The job was then saved under an ID that nobody had been told.

**Cause.** The exception reached the handler of all failures, which prints only its message.

**Fix.** The command says "may or may not be saved as" and the ID, as for a file of jobs. With `--json` it prints the result, whose status is `unknown`. It still exits 1.

**Test.** `NoMajorityTest.anEnqueueWithNoAnswerNamesItsJob`, which failed before.
