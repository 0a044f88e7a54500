# Three wrong answers in one long run of the model

**Found by** the reference model, in some 70,000 fresh scripts at 5700c669. On that commit `rigs/model/run --seed N --count 1` replays each. Two are below. The third is that [a new concurrency can miss a removed job](new-limit-misses-removed-job.md).

## A completed job's record has no result

Fixed. Seed 507482921478.

**Cause.** `keep_finished_ms` was being set. The dispatcher did not have it yet and dropped the result, and the shard had it and kept the record.

**Fix.** A dispatcher passes on every result, and the shard alone decides. Results that nobody keeps now take its memory and cross the network. The other way, to keep no record where the dispatcher knew of no policy, trades a missing result for a missing record.

**Test.** `ResultsTest` pauses a dispatcher with a completion ahead of the policy in its queue.

## A running job was shown as `delayed`

Fixed. Seed 507482896330.

**Cause.** A pull was reading the job when `run_again` gave it a delayed payload. [An earlier fix](unsent-job-shown-dispatched.md) assumed that such a job is never sent. But a pull sees a change only once it is applied, and a look-up sees it as soon as it is proposed. A read that ended in between sent the old payload.

**Fix.** While a change to it is in flight, a job that a pull has chosen shows as `dispatched`, whether or not it is then sent.

**Test.** `ReplacedDuringPullTest` pulls at each millisecond around the new payload, on a slow disk.
