# `ok-to-stop` said "ok" though the nodes that were left could not reach each other

**Found by** an independent, model-run test of the cluster under faults.

**How it showed.** The link between two of four nodes was cut. `ok-to-stop` let a third stop, and 50 of 200 enqueues then got no answer.

**Cause.** It asked only whether each replica had trouble with its present leader. Two followers exchange nothing, so nobody knew of their link.

**Fix.** Each node now tries its links to its groups' other nodes, as it tries its disk (`LinkCheck`). `StopCheck` wants one of those that stay to reach a majority. A node of 0.3.0 tries no links, but answers.
`status` also exits with 1 when a leader reports trouble, which readiness and `ok-to-stop` already went by.

**Cost.** Beside a dead node or link the answer takes 1.5 s.

**Test.** `OkToStopTest.followersThatCannotReachEachOtherAreNotCountedOn`.

**With five copies** a wrong "ok" was suspected, and none was found. In 40 simulated clusters with up to four cut links it allowed 42 stops, and 30 enqueues were saved after each.
In 11 of them it let none of the four nodes stop that it was asked about. Whether that was too careful was not traced. `withFiveCopiesAndCutLinksWhatItAllowsStopsNoShard` keeps two of the seeds in which it allows a stop.
