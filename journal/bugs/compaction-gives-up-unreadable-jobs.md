# Compaction gave up the jobs of a block that could not be read

**Found by** a model's reading of the code and the manual.

**How it showed.** With one copy, the jobs in an unreadable block are shown as damaged, and run if the block comes back. But once enough other jobs of that file had finished, compaction wrote zeros in their place and deleted the file.

**Cause.** A rewrite treated a block that it could not read like a record that fails its checksum, which no later read can change.

**Fix.** A rewrite of an only copy that meets such a block is given up, and `UnreadableSpills` keeps the file out of compaction until those jobs are readable or gone. That holds for kept segments too. The file's garbage no longer counts as room that an enqueue may wait for.

| Option | Verdict |
|---|---|
| Link the file under `damaged/`, and compact as before | The jobs would be zeros in the store, and nothing would read the old file again |
| Keep every file with a damaged record | A record that was read, and is wrong, does not come back |
| **Leave the file where it is** | The scrubber already tries the block again. Nothing new is stored |

**Cost.** Such a file, or its group of segments, keeps its size. Each start wastes one rewrite of it.

**What it leaves.** A rewrite that makes a salvaged record durable still goes ahead, as that record is otherwise only in memory. So does a spill out of the log, which must be reused.

**Test.** `UnreadableBlockTest`, whose four cases failed without the fix.
