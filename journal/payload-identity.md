# How a merge knows a job

**The problem.** A merge knew a job by its ID and its enqueue time, and each fix had added a guess: a stand-in with two times, the four latest records of about the same length, a hold that ends at just the right moment.
Four faults were left. Two jobs of one ID and millisecond counted as one, so one was dropped. A job that was redriven and then completed came back. So did one that was edited between two backups. A deleted dead letter stayed out if `remember_ms` had changed.

A seeded test now edits and redrives one job at random, restores its stages in a random order, lets it live on, and merges them all again. 55 of its 60 seeds failed.

| Identity | For | Against |
|---|---|---|
| A random number in each record | The plainest | About 14 bytes and an extension's decoding at each hop of every job. Old records have none |
| The cluster and the number under which it was first saved | No stored byte | A job that an earlier release restored has a new number. A later backup of the same source would double it, so the guesses would have to stay for good |
| A hash of its first enqueue time, type, headers and payload | No stored byte, and every record and backup of any release has one | Two clusters that save the same content under one ID in the same millisecond have one job. That is what dedup would have said |

Only the last was built. A record stores a `Lineage` only where its content cannot give one: in the stand-in of a completion, and in a redriven or exported payload that replaced another.

**Edits.** The first plan was that a payload names the one that it replaces. That needs a read in each `run_again`, and a chain of names without bound. "The later edit wins" needs neither, but drops a confirmed payload when one job was edited in two clusters.
So a lineage has the first payload's identity, and for each cluster the time of its last edit there. One payload replaces another only if it has seen all of that one's edits. Otherwise both are kept, and the earlier is `displaced`.

**A change.** An old payload that was redriven in the source used to displace the edit that the target had made. It is now left out, as `run_again` has replaced it.

**Cost.** A completion under `remember_ms` hashes the payload, which it already read, and its stand-in has about 35 more bytes. An export, a redrive or a remembered completion of an edited job reads two records.
A merge reads every dead letter with the ID that is no older than the job, unless it finds the job under its own time.

**What stays a guess.** A stand-in that was written at cluster format 4 has only times.

**Tests.** `MergeTest`, above all `backupsOfOneJobMakeOneJobInAnyOrderWhateverBecomesOfIt`.
