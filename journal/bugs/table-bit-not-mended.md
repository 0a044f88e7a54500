# Some flipped bits of the index's tables were not mended

**Found by** `FlippedBitTest`, which failed once. Its seed is fixed, but the tables that it damages differ from run to run.

**How it showed.** A leased job was waiting. The node had salvaged its only copy, which voids leases.

**Cause.** A bit was mended only if RocksDB named its block and the block's content was at fault. A flip of every byte of a small table in turn showed that it names none for the footer or for many bits of the table's properties, and that a bit of a stored checksum was not looked for.
The manual allowed for such bits and the test did not, so it had passed by luck.

**Fix.** Each table already has a second checksum, over the whole file, and that tells which bit it is. RocksDB's own checksums must then agree. The second checksums are now also taken when the index closes.

**Left.** A table that was written in the seconds before a crash has none.

**Test.** `RocksIndexTest.aBitAnywhereInATableIsMended`. `FlippedBitTest` is unchanged.
