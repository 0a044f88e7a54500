# A replica that has missed records shows nothing older than its source

**The problem.** A look-up must show the last job to finish with an ID, or nothing. Each replica drops its own records for room, oldest first, which keeps that true on one replica. A copy between replicas broke it: a returning node kept an old record and [never heard of the later one](bugs/returning-node-shows-older-jobs-result.md). On real nodes, about 20 of 60 look-ups gave the older job's result.

| Option | Outcome |
|---|---|
| Drop all earlier tables at any gap in the numbers | Built before, and undone. Expiry leaves gaps too, so ordinary restarts lost results |
| Store the highest number that was dropped early, and have a receiver that lacks it drop its earlier tables | Not built. It needs a write just when the disk is full, knows nothing of drops under earlier releases, and misses the second case below |
| **A page with a gap names the source's oldest record, and the receiver shows none below it** | Chosen |

A source has every record that hides one of its own. So from its oldest record on, its gaps are harmless. What the receiver hides has either expired or been dropped early by the source, so expiry costs nothing, and neither does a page with no gap.
Hiding goes by number, as tables end at different numbers on each replica. The number is stored with the checkpoint and with each new table, whichever is written first. A split's child gets it in its log.

A source with damage in what the asker has missed makes it hide all that it had before. The first version did the same for restored records, which are dropped by their times and so out of turn. A slow replica then lost 40 of 40 newer results to a restore that overflowed, and `FinishedJobsTest` caught it. Now the source names the time through which it has dropped.

## Two more cases

Reading for the fix found these, and the simulated world then showed both at 1914fb2f.

- The peers dropped the old record, and the later one merely expired. With nothing left to hide, they shed it. No number that the returning node lacked had been dropped early.
- The leader dropped all its records of a queue, and restarted. It then saw no reason for a job without `keep_finished_ms` to leave a record that hides, and the next leader showed the old one. Now each queue's last expiry is kept in checkpoints and copies, as `Note.Kept`.

A third was closed from reading alone. When a write found no room, the older tables left the index only later, so a crash in between could have brought them back.

## Three cases that a later test found

Each showed the older job's result in the simulated world at eb22fad2. Two runs of 200 s on real nodes, with stops, pauses, wipes and splits, had shown none in 11,000 look-ups.

| Case | Cause | Fix |
|---|---|---|
| The source drops a restored record out of turn, and restarts | The time through which it had dropped was only in memory | The time is part of the replica's own `Hidden`, and is stored in the write that deletes the records |
| A merge brings an old record after the later one was dropped | Nothing was left to say that it had been replaced | Every drop for room raises that time, and no restored record up to it is shown |
| The source meets damage after it has sent the earlier record | It had not left that record out, and the asker hid only what it had before the copy | Each page says since when its source has known of the damage, as a `Screening`. The asker hides all before that |

The time covers only restored records. The others go in the order of their numbers, and a clock that is set back must not hide new ones. A record that it covers counts as expired rather than absent, or an earlier one would show through.

For the third, a search of the earlier pages for records in doubt would have hidden fewer. It was not built, as one page could then take a read for each record of the shard.

**Cost.** A merge cannot bring back results that are older than those dropped, and `finished_dropped` does not count these until they leave the disk. Damage that is first met during a copy, and that no peer can mend, costs the copy all older results.

## What stays

A record that one replica has dropped [can come back](bugs/dropped-record-comes-back.md) under another leader. It is true, the last of its ID, and within its time. To hide it, all replicas would have to drop what the fullest disk does. Records also go oldest first whatever their queue. The manual says both.

**Tests.** `MissedRecordsTest`. Five of its seven cases failed before. `FinishedJobsTest` has the later three.
