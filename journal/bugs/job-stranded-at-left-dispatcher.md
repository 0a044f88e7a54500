# A job stayed for a minute at a dispatcher that its queue's workers had left

**Open. Found by** simulator seed 4088018000657, a storm with growth at the held format. The build was a7b51ea9 with the fixes for [merged letters](merge-brings-back-completed-letter.md) and [salvaged edits](salvage-forgets-edit-in-force.md).

**How it shows.** One limited job had not run at 72 s, when the run gave up. Faults had stopped at about 8 s. The job was not lost.

**What the trace shows.** The workers had left node 2 by 8.4 s, for nodes 4 and 6. Shard 6 then opened a new round with node 2, which said that it held the job. No recall followed.
Node 2 kept the job in its buffer and was still sending `Shortage` at the end, but got no worker. The shard counted the job as delayed.

**Cause.** Not found, and no fix was tried.

**Test.** None yet.
