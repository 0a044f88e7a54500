# `chaos` could refuse sound histories of lost leases

**Found by** an independent, model-run review of the check `Charges`, by reading it against the dispatcher. None of these has been seen in a run.

| A sound history that was refused | Cause | Fix |
|---|---|---|
| A job is charged for its ninth loss, and a fault hid the first | Each job began at no losses | A fault before the first run bounds them, as a later one does |
| A job is charged beside a long lease that has spared it already | A lease that expired and then completed late was not counted as lost | Any run that was not given back, and was followed by another, is a loss |
| A job is charged beside an SQS receive whose job has finished | The dispatcher forgets such a receive at once | It is sure company only while its job lasts |
| Two suspects run together after a release | A shard records a suspect that has company as one loss short of a suspect, and a release keeps that | The lower bound falls, if the lease may have been recorded |
| A job dies after a shared crash, of a later run that a fault hid | Calm was asked for only until the crash | And for 8 s more. A death is not judged if a fault begins in that time |

The load had a race too. A shutdown that came just as a handler returned gave its job back, but the history said only that a completion went unanswered, so the next run had no reason. `Consumers` now records the release.

**Test.** Six pairs of histories in `FeatureCases`, from "a stall before a job's first run" on. The old check refused five of the sound ones, and passed one of the broken ones. The race has no test, as its window is a few statements long.
