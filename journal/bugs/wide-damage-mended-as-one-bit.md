# Wide damage to the index could be "mended" as one flipped bit

**Found by** [computing the odds](../flipped-bits.md#the-trap-in-correcting): up to 1 in 16,000.

**Cause.** The checksum that names the bit cannot also confirm it.

**Fix.** A CRC with another polynomial confirms each mend, which divides those odds by 2^32. Each write to RocksDB's log ends with one, as data that replay skips. For a table or a blob it is in the name of an empty file.
Earlier releases ignore both.

Not mending at all was the other choice. One flipped bit, which is far likelier, would then cost the only copy a salvage and reruns.

**What is left.** A file with no second sum is mended as before: a manifest, a table in its first seconds, and the blobs and log that an earlier release wrote. A record of the write-ahead log keeps its 16-bit confirmation, with odds of 3 in 10^8.

**Tests.** `RocksIndexTest`, with damage that is built to pass for one bit in the log, a table and a blob.
