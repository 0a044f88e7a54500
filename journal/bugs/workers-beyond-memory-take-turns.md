# Workers that do not fit in dispatch memory take turns of seconds

**Open.** **Found by** a model's comparison of promise 5 with the manual, and shown in the dispatcher's model.

**How it shows.** Workers may take 7/16 of dispatch memory. Past that they take turns, and a job waits over a second if no worker of its queue has one. Those workers are told `dispatch_memory_full`. Every job still runs.
Simulator seed 388007000131 shows it at 299f3045, with a dispatcher of 64 KB: an idle worker lost its turn for 5 s.
So does seed 1000320 at 61121a6e, in calm weather. Runs with 64 KB were sized so that all their workers fit, but have since gained the two queues of batches and chains. With four minor queues, all wide, they no longer always do. The sizes were left as they are.

**Cause.** A subscription needs a record, and the bound on memory is a promise too.

**Considered, not built.** Shorter turns. All who were refused would have to ask several times a second, at the node that is already the fullest. Calling a refused worker back when its queue has a job needs a record of it, though a smaller one, so it only moves the bound.

**Test.** `CrowdingTest.everyQueueIsServedWithinASecondThoughTheirWorkersDoNotAllFit`, which is expected to fail.
