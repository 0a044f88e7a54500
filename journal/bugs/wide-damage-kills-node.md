# Wide damage to spill files ran a node out of memory

**Found by** an independent, model-run test of storage.

**How it showed.** A node of 480 MB held 5 million jobs, and its spill files were zeroed. It ran out of heap after about four minutes, and held up other queues before that.

**Cause.** The scrub finds damage faster than peers mend it. The damaged jobs were kept in sets of boxed numbers, and one was walked whole twenty times a second.

**Fix.** All four sets are bitmaps (`SequenceBits`), and each round looks at a bounded part of them.

**Not taken.** Making the scrub wait for the mends bounds nothing with one copy, or when a drain finds the damage.

**Test.** `WideDamageTest`.
