# Wide damage to the index could be "mended" as one flipped bit

**Found by** [computing the odds](../flipped-bits.md#the-trap-in-correcting): up to 1 in 16,000.

**Cause.** The checksum that names the bit cannot also confirm it.

**Fix.** A CRC with another polynomial confirms each mend, which divides those odds by 2^32. Each write to RocksDB's log ends with one, as data that replay skips. For a table or a blob it is in the name of an empty file.
Earlier releases ignore both.

Not mending at all was the other choice. One flipped bit, which is far likelier, would then cost the only copy a salvage and reruns.

**The log and the control files (K114).** A record of the write-ahead log had room for only 16 bits of its second checksum, which left odds of 3 in 10^8 for a megabyte. Its batch's header had eight random bytes that nothing parsed. Four now hold a digest of the whole second checksums, at no cost in bytes or passes, and 0.3.0 ignores them.
A control file had no second checksum, so its odds were 1 in 5,000 for 100 KB. From cluster format 6 it ends with one.

**What is left.** A file with no second sum is mended as before: a manifest, a table in its first seconds, and what an earlier release wrote. RocksDB writes the first two itself. For those the odds are up to 1 in 16,000.

**Tests.** `RocksIndexTest`, with damage that is built to pass for one bit in the log, a table and a blob. Likewise `WalDamageTest.wideDamageThatARecordsOwnChecksumsTakeForOneBitIsNotMended` and `StoredFileTest`.
