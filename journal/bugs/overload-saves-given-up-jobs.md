# Under lasting overload, jobs were saved after their callers gave up

Found by `scripts/past-capacity` and the [real hour](../real-hour.md). Once the client's line was as old as its timeout, each job was sent, given up, saved, and sent again. So the overload outlasted its cause.

There were two causes. The client sent a job however little time it had left. And it kept up to 8 MiB out for each shard, which for small jobs at a fair share can be more than a timeout's work.

A job that was never sent now stays unsent once its time left is under twice the shard's delay, though never in the first half of its timeout. `SendWindow` halves the jobs that are out when an answer takes a quarter of the timeout.

It costs a few round trips in a client's first burst, which starts with 1,024 jobs a shard. A sudden stall can still outlast the timeout of jobs that are already out.
The Node.js and Python clients wait for each try's answer, and their gateway has this rule.

`EnqueuesTest.underLastingOverloadNoJobIsSavedAfterItsCallerGaveUp` shows it. `scripts/past-capacity` has not been run again.
