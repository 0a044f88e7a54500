# A written-off dispatcher started jobs whose leases were recorded

**Fixed** by [a start lease](../start-lease.md), which replaced the first fix below. **Found by** an independent, model-run check on three real nodes. One could not dial its peers, but still heard one of them.

**How it showed.** Workers got jobs from the standby, and had extensions of an hour confirmed. Polls that were then sent to the first dispatcher got the same jobs: 12, 4 and 7 in three runs.

**Cause.** A shard that wrote a dispatcher off merely stopped talking to it. So that one went on starting its buffered jobs until it had heard nothing for 600 ms, while they went to the standby at once. [Completions wait for that](completed-job-starts-at-lost-dispatcher.md), but extensions do not.

**First fix.** Before the jobs go elsewhere, the shard sends the dispatcher a gap in its numbering, as a leader does that resigns. That ends the round, and the dispatcher forgets its buffer. The same check then doubled none of 282, 282 and 289 jobs. It costs one message, and nothing waits for it.

**What that left.** The message may be lost or late. A dispatcher that heard its shard until just before the write-off, and not afterwards, still starts jobs for up to 600 ms.
A second model-run test reached that with one fault, a firewall that rejects both ways with resets: 9, 11, 0 and 6 of about 440 jobs. By reading, a broken connection writes the dispatcher off after 250 ms, and cannot carry the gap. A firewall that drops doubled none.

**Attempt, undone.** Extensions waited as completions do. After a plain crash of the dispatcher, one at the standby then took 698 ms. A worker has one renewal open at a time, so short leases would run out, and limited and keyed jobs would start late. Nor does it stop the second run: the lease is in the log meanwhile, and only its confirmation comes later.

**Option not built.** Keeping the jobs from the standby until the lapse would close the rest. It would add 700 ms to every loss of a dispatcher.

**Tests.** In `WrittenOffDispatcherTest`, `oneThatStillHearsStartsNoJobWhoseLeaseIsRecorded` failed before, and `norDoesOneThatHasJustStoppedHearing` failed until the lease. `anExtensionAtTheStandbyDoesNotWaitForADeadOne` failed with the attempt.
