# A backup is a list of jobs

A copy of the data directories would be fast, but it needs one moment across all shards, copies each job three times, and carries the cluster's identity. Restored nodes could then find the old cluster, which is the
case that the returning-replica rule is there to distrust. So a backup is one more sweep over the shards, and a restore is the request that [salvage](salvage.md) already needed. The new cluster may have any shape.

A sweep fixes its end at its first step, so that it never meets the jobs that it makes. For a backup that loses a dead letter which is redriven meanwhile: its old number is gone, and its new one lies past the end.
Always following the shard's end would never finish while jobs arrive faster than they are read. The end therefore moves only past jobs that carry on for earlier ones, and to the shard's end after a change of leader, who does not know which those were.

On a busy machine, three local nodes with 60,000 jobs of 5 KB took 5.9 s to back up, the command's start included, and 5.8 s when a node was killed meanwhile. Restoring them into four nodes, one of which was killed, took 6.5 s. Each job then ran once.
These are single runs. The shards are read in turn, so a backlog of hundreds of gigabytes would take hours, and reading them side by side is the next step.

## Over HTTP

The gateway holds whole bodies of at most 16 MiB, and a backup has any size. Three ways were weighed, and only the last was built.

| Way | For | Against |
|---|---|---|
| Pages with a cursor, like the bulk operations | It needs nothing new in the server, and any node can carry on | Every user must write a loop, and a restore's loop must cut the file where its parts end |
| Spool the upload to the node's disk | The whole file can be checked before anything changes | It needs as much disk again as the backlog, outside the quota |
| Stream both ways | One `curl` each, the same file as the command's, and a few megabytes of memory | The transfer ends with its node, and damage is found only when it is reached |

`dry_run` gives back the check of the whole file, at the price of sending it twice. A damaged length once let the reader collect 256 MB, which is harmless in a command and would kill a small node, so a part is now at most 48 MiB.

The test of a caller that hangs up halfway failed about two times in five, with no reply at all. The guess was a race in the new code. The cause was older: a connection that had paused reading, and then saw its input end,
was told to read again, and Netty's epoll transport answers that by closing it. Pipelined requests followed by a half-close took the same path.
