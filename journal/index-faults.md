# What RocksDB does on a bad disk

Four assumptions about RocksDB were checked by filling a 400 MB file system and by flipping bits.

**It recovers from a full disk by itself.** It is meant to. After a flush failed with ENOSPC it retried once a second, and still refused every write 30 s after
390 MB had been freed. The Java binding has no `Resume`. The index now closes and reopens the database at the first write that finds room. In three fills of
three, writes resumed in 1.1 s, reads worked meanwhile, and all 255,000 acknowledged rows were there at the end.

**It can open on a full disk.** Opening flushed its log to a table. It no longer does, but still writes a manifest and an options file. The first plan was to
spend the log tier's ballast file on that. The log tier gives its ballast up as soon as space is short, however, and the program that was filling the disk took that too. So
the index has two reserves of its own, each deleted only at the moment of need: 1 MB for opening, and four write buffers for recording finished jobs. A node killed on a disk
with no free byte then restarted, purged 20,000 jobs, and took new ones. A program that takes every freed byte at once, without end, still wins.

**It reports damage in its own log.** In the default mode a bad record counts as a torn tail, and everything after it is dropped in silence. The node's
write-ahead log may have been recycled on the strength of those writes. The strict mode is worse: it would call a real torn tail damage, and after a power cut to the whole
cluster every node might discard its replicas. The index keeps the default, and writes its sequence number to a small file after each durable write. That is a lower bound, so
it needs no sync. An index that opens below it is damaged.

**A flush that does not wait cannot fail.** It throws while writes are stalled, which would have stopped a node at its busiest. A test of the ID filters found this by accident.

Damaged replicas are moved aside, not deleted, until each of the node's shards shows a leader. One cause, such as a downgrade, could look like damage on every node at once.
