# After `accept-risk`, a survivor's edited jobs never ran

**Found by** an independent, model-run test of disasters.

**How it showed.** Thirty jobs got new payloads some 20 times a second, and two disks were lost. Sixteen then stayed `waiting` for good, and their look-ups gave 503.

**Cause.** A leader [abridges](../trailing-follower.md) the entries of a follower that is behind. It left out a payload that a later entry had replaced, but kept the status that pointed to it, and the removal of the payload before. That is right only if the later entry follows.

**Fix.** `EntryBuilder.abridge` keeps every record that an older job rests on: later payloads, and all of an entry that counts for a bulk call, as a redrive's jobs replace its dead letters. What it leaves out is a job that the follower never had.

**Cost.** A trailing follower writes every replaced payload. That was not measured.

**Left.** A survivor may keep the payload of a job that it never had, which only takes room. A leader of 0.3.0 abridges as before.

**Test.** `AbridgedSurvivorTest`, in which the look-up was never answered.
