# A backup is a list of jobs

A copy of the data directories would be fast, but it needs one moment across all shards, copies each job three times, and carries the cluster's identity. Restored nodes could then find the old cluster, which is the
case that the returning-replica rule is there to distrust. So a backup is one more sweep over the shards, and a restore is the request that [salvage](salvage.md) already needed. The new cluster may have any shape.

A sweep fixes its end at its first step, so that it never meets the jobs that it makes. For a backup that loses a dead letter which is redriven meanwhile: its old number is gone, and its new one lies past the end.
Always following the shard's end would never finish while jobs arrive faster than they are read. The end therefore moves only past jobs that carry on for earlier ones, and to the shard's end after a change of leader, who does not know which those were.

On a busy machine, three local nodes with 60,000 jobs of 5 KB took 5.9 s to back up, the command's start included, and 5.8 s when a node was killed meanwhile. Restoring them into four nodes, one of which was killed, took 6.5 s. Each job then ran once.
These are single runs. The shards are read in turn, so a backlog of hundreds of gigabytes would take hours, and reading them side by side is the next step.
