# A final job asks before it acts on a failure

## The problem

Independent, model-run tests of 0.5.0 showed ten ways in which a final job started early or waited for seven days. Batches were exact in calm and through plain failovers. They went wrong whenever a failure was undone, or a batch came back from a copy.
All had one cause: a part's end lies on one shard, and was pushed once to a count on another.

## What was chosen

A completion is final, so it is still pushed, and a batch with no failure asks nothing. Everything else is read from the part's shard when it matters. [The internals](../docs/internals/batches.md#roll-calls) have the rules.

The options were weighed by reading, and only this one was built.

| Option | Why not |
|---|---|
| Confirm a redrive or resend once the batch knows | Enqueues would depend on two shards |
| Keep parts on their final job's shard | A tree of batches would have one shard's speed and disk |
| Keep a compact record of ends on each shard | It is lost with an index, and must be divided in a split |
| Count failures as they are told, and only check them at the end | A late revival could clear a later death for good. That needs the ordering by time which had already failed |
| Poll every stalled batch for ever | It needs no word of recoveries, but a backlog of batches would cause reads without end |

## Where the first design was wrong

The design began as a sketch, of which these points did not hold.

- **One call of the failed parts does not show a moment at which all had ended.** One part can answer dead and then be redriven, while another, already redriven, dies again before it answers. Comparing times would rest on two shards' clocks. So passes are repeated until two show the same record numbers.
- **No trace is not always no news.** A cancelled part that is sent again and completes leaves only a row of `EndsOwed`. Answers look there, and a splitting shard turns those rows into statuses, since rows stay with the parent. The first try did that only when a row was told again, and a test's split was over sooner.
- **The final job's shard does not know its parts' queues.** Each shard searches all of its own.
- **A purge was to log its selection on every shard, for a renewed minute.** That needs a client that keeps renewing, which a purge over HTTP or with `--rate` may not. The selection now travels with the cancellation. To cancel the final job on that word was turned down, as the purge's count would then be short.
- **The map has no record of an accepted loss.** The shard that had it tells the others.
- **A salvaged letter is not proof that a part is pending.** A merge can bring one for a part that has since been cancelled, and deleting it would have stranded the batch.
- **"Only a later failure kills it" breaks the two redrives on a second try.** The part has died again by then, so the final job died at once if it went first. It now leaves ten seconds for the other command.

## Costs

- A failure takes one more round trip and commit to be counted, and a batch with failures takes two or three passes over them before it ends. Each pass has pages of 4,096 parts.
- A silent shard holds up the batches that have asked it.
- A look-up can show `awaiting` with a full count: for a moment, or after a redrive. `BatchRules` allowed that never. It now allows it only with failures, and in calm only for a second or after a redrive.
- It needs cluster format 8. Rounds and the ordering by time stay for format 7, and can go with it.

## Checks

`BatchHistoriesTest` plays random deaths, cancels, purges, redrives and resends on two shards, with lost and repeated messages and changes of leader. The mutant `no-roll-call` takes the fix out.

One independent check asked that a salvaged final job run by itself, though its bitmap was lost and its completed parts had left no trace. No shard can tell those from parts that were never sent, so that would start other jobs early.
[Its changed copy](roll-calls-salvage-check.txt) asks instead for a dead letter within minutes that names exactly those parts, and that a redrive by key runs. It needs that check's own helpers, which are not in the project.
