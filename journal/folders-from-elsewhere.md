# A node salvages only its own cluster's files

**The problem.** The manual has an operator copy a removed node's files under `damaged/`. The node took whatever lay there for its own shards' past, asked each shard's leader whether a loss had been accepted, and deleted the files if not. So another cluster's only copy was deleted within seconds, and the manual only warned.
Such files were also asked which jobs had finished, and what a shard's last term was.

| Option | Verdict |
|---|---|
| Read the cluster's ID from the files | `wal/`, `index/` and `spill/` need not have it. The control group's entries do, but only until they are compacted, and only on its members |
| Never delete a folder that an operator added | It would still be salvaged after an accepted loss, and still answer for finishes |
| A mark inside each folder that the node makes | A folder from another cluster's `damaged/` brings its mark along. One with the cluster's ID would do, but the log's recovery does not know that |
| Serve on, and name the folder in `status` | The operator has just stopped the node to add it, and is looking at its start. A refusal there needs no new state |
| **A mark beside the folder. Any other folder needs a `control/` of this cluster, or the node does not start** | Chosen |

The mark is made before the folder and deleted after it, so no crash leaves one of the node's own without it. A start deletes marks that have no folder.
Earlier releases made none, so a start below format 7 marks every folder that names no other cluster. Those releases would have taken it at their next start too.

**What it leaves.** A copy of a cluster that was started for a drill has the same ID, and passed [until its addresses were compared too](bugs/drill-files-pass-for-own.md). Only a start checks, which is also the only time that a node reads `damaged/`.

**Test.** `AddedFoldersTest`, and `SalvagedJobsTest` on real nodes.
