# A queue with 25,000 types gave no counts on a starved node

**Found by** `MissingShardsTest.norDoesSqsLeaveOutWhatTheStatisticsOnlySum`, three times on a crowded machine.

**How it shows.** `GetQueueAttributes` gets 503 after 15 s. On four cores it takes 0.6 to 1.2 s. With the node and the test on one core it failed in one run of one.

**Cause.** Summing the rows kept the node's loop from answering probes. The gateway's client then forgot its try, and asked the same node again as its seed, and so on in turn.
Beside three busy loops on one core, a traced run forgot 15 tries and failed. With no busy loop or one, it passed.

**Fix.** A question for statistics, or `ok-to-stop`, still turns to another node, but also listens on for the first answer. No connection is asked twice. Beside the three loops the test then passed three runs of three.

**Tests.** `AdministrationTest.aQuestionIsAnsweredByANodeThatWasSilentWhileItWorkedOnIt` and `nodesThatKeepFallingSilentAreAskedItOnceOnEachConnection`, which failed before.
