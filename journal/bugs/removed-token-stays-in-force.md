# A token that `token remove` had removed stayed in force

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Four removals ran at once on a node's file, three times. All twelve exited 0, and 7 or 8 of the tokens still enqueued. A removal through a symbolic link left its token in force with no race at all.

**Cause.** `add` and `remove` each read, edited and wrote the file with no lock, so the last writer brought back what the others had removed. The draft was renamed over the path as given, which replaces a link and leaves its target. The folder was not synced, so a power cut could undo the rename.

**Fix.** `TokenFile.edit` owns every edit. It follows a link, holds a lock from the read to the rename, and syncs the folder. The lock is a file of its own, since a lock on the tokens file would stay with the copy that the rename replaces.

**Cost.** An empty `.tokens.json.lock` stays beside the file. A link that leads nowhere is now an error.

**Test.** `TokenCommandTest`. No test cuts the power after an edit.
