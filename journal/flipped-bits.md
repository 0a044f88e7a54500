# One flipped bit, with no peer to ask

## The problem

With one copy, one bit in one payload of the write-ahead log put 500 of 500 saved jobs out of reach. A batch counted as a whole or not at all. A bad last batch was taken for a torn write and dropped in silence.
A bad earlier one made the only voter wait for peers that did not exist. The aim is that a bit costs at most the job that it hit, in any kind of file.

## Why the earlier checks missed it

- The simulator has no cluster of one copy, and with three a peer refills whatever a replica drops. Dropping far too much looked the same as dropping the right amount.
- The one test of a sole voter with a damaged log asserted that it waits for an operator. It pinned the fault as intended behaviour.
- The fuzzer of damaged files asks only that nothing wrong is served, which dropping everything satisfies.
- The tests with one copy flipped bits only in spill files, the one kind where a record stands alone.

## Options

| Option | What one bit costs | Verdict |
|---|---|---|
| Keep a damaged entry, and let each job's own checksum decide | The job, if the bit is in a payload. A bit in a length, a header or the entry's changes still costs the entry | The first plan. It leaves the hard bytes unsolved, and consensus would hand out entries that it knows to be bad |
| Write headers and changes twice | The job | More bytes for every job, and nothing for RocksDB or the control files |
| **Correct the bit** | Nothing | Chosen |

CRC32C is a Hamming code of distance 4 up to 256 MB. So the difference between the stored and the computed checksum names the flipped bit, and two bits never pass for one. Finding it takes one shift for each bit of the
record. The same twenty lines serve log records, batch headers, control files, blobs, and RocksDB's log, manifest and tables. The tables had to change from XXH3 to CRC32C, so older ones cannot be mended until they are compacted.

## The trap in correcting

Random damage passes for one bit with a chance of the record's bits in 2^32: one in 500 for an entry of a megabyte. Torn writes are random damage, and every power cut may make one. So:

- A log record has 16 bits of a second CRC in two bytes that were zero. It is read only to confirm a mend, and brings that chance to 3 in 10^8.
- A record of RocksDB's log is mended only if `WRITTEN` shows that it was synced, so a torn one never is.
- Elsewhere nothing is torn, and the pieces are small. Wide damage is wrongly mended once in a million for a blob's block, once in 130,000 for a table's, and at worst once in 16,000 for a record of RocksDB's log. These are computed, not measured.
- A job's record in a spill file is not mended. It has no second check, and a wrong payload must never be served.
- A bit in a blob block's checksum is not mended either. The checksum is salted with the block's number, so a block that is one place off can look just like that. The first version would have served such a block.

## Wider damage in the last batch

Only a later write can show that a batch was synced. The first try was a seal: a header after the batch, which the next batch overwrites. Its first test failed, as the batch had ended at the end of a segment, where a seal has no room.
It also needed a second path for batches that bypass the page cache. A mark in a file of its own has neither problem, and also shows a log that was cut short. It costs one `pwrite` of 16 bytes a batch, and is not synced.
A power cut may therefore leave it up to some 30 seconds behind. Wide damage in the very last batch, together with that power cut, still reads as a torn write.

## What checks it now

`WalDamageTest` and `RocksIndexTest` flip a bit in every byte of their logs in turn. `FlippedBitTest` flips one in each file of a real node, and checks every job's state. Tests that need damage which stays
now flip two bits of a byte. The planted bugs are `flipped-bit-drops-batch` and `damage-taken-for-torn-tail`.
