# The BullMQ export dropped jobs when two queues became one

**Found by** an independent, model-run test.

**How it showed.** 40 of 140 jobs were answered `duplicate`.

**Cause.** BullMQ numbers each queue's jobs from 1, and the ID was only that number.

**Fix.** The script itself says which queue a job goes to, and puts the source in the ID if that is another.

**Test.** `BullMqExportTest`, which failed before the fix.
