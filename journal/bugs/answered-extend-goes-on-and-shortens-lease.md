# A gateway went on with an extension that it had answered, and cut a later lease short

**Found by** an independent, model-run test of [bdd7d52c](late-extend-copy-shortens-lease.md) on three real nodes. It was there before that commit too.

**How it showed.** With one link cut, a batch of 10 s heartbeats was answered after half a second, with `unknown` for some. The worker resent those through another node, and extended by an hour. The first gateway then found a way round and set 10 s again. 7 and 10 of 54 jobs went to a second worker.

**Cause.** A batch with an extension is answered early, and its other outcomes go on. Their caller counted as waiting until it hung up, though it had its reply.

**Fix.** `OutcomeBatch` owns both the early reply and the caller. After the reply an extension can only lengthen its lease, as after a hang-up.

**Test.** `CallerTest.norOnceItsBatchHasBeenAnswered`, which failed before. On real nodes no lease was cut in eight rounds of 54 jobs, where the parent commit lost five.
