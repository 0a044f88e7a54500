# What `--memory` did not count

Three loads took a node of 512 MB past its bound, or stopped it. The figures are from three nodes on a busy machine of 32 cores.

## Long errors

500,000 failures with errors of 2,000 characters took a node to 661 MiB, and to 645 MiB when we repeated it. The JVM accounted for 433 MB. Asking the C library
to trim gave back 120 MB at once, so the memory had been freed and was being kept. It came from checkpoints: one took up to 20,000 statuses, each error twice, which is 80 MB
in a RocksDB batch and again in its memtable.

| Change | Peak resident size |
|---|---|
| None | 645 MiB |
| Errors bound a checkpoint and a spill by bytes, failures wait for them, and the JVM trims every second | 523 MiB |
| Also 16 MB more for the JVM itself, and the compiler and collector threads of a 4-core machine where a node has 1 GB or less | 482 MiB |

The last run completed a job for each that it failed, since by then a type that only fails was held back. We did not measure the parts of each row apart.
Flushing only some of the statuses in a checkpoint would have needed no waiting, but a checkpoint could then no longer free the log. It was not built.

## Lists of types

3,000 polls of 4,000 types killed every node. The dispatcher already kept equal lists once, but the gateway and its client each kept a copy for every poll.
The gateway now shares them within a sixteenth of its heap. That left the wire, where a failover made each waiting poll write its 100 KB at once. So a poll names a long
list by its digest, and sends it whole only if the dispatcher lacks it. Lists that all differ needed more: [different-lists.md](different-lists.md).

## Escaped replies

A poll's reply was bounded at 10 MB of payload, which JSON's escapes can grow sixfold. A failed write was not logged, and the jobs went back for the next poll to try again.
Replies are now cut by their escaped size, and the rest of the jobs released. Sending such payloads as Base64 would have been smaller, but the API promises text for text.
