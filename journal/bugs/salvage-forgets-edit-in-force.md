# A salvaged shard served for a second by a map from before a confirmed edit

**Found by** the model with disasters, at seeds 88006004378, 88009002444, 88009004212 and 88012003167.

**How it showed.** An only copy lost its index within milliseconds of a change of policy. After the salvage a paused job was leased, a lease had its old length, a remembered ID was free, or a job expired by its old and shorter expiry.

**Cause.** An edit is confirmed once each shard has [logged its version](../edits-in-force.md), which may be before the node has saved the map. A shard that started again empty forgot that version, and so did not wait for the control group.

**Fix.** The version is read from the old files, with the ticks. An only copy opens once its node has that map, and logs the version again.

**Rejected.** Confirming an edit only once the map is saved. A full disk would then forbid a pause.

**Wrong guess.** That one edit would show it. The test failed only with two in a row.

**Cost.** In that case the salvage waits for the control group.

**What remains.** The version is unknown if neither the old log nor the old index has it. A shard of several copies that loses them all does not wait.

**Test.** Both cases of `SalvagedPolicyTest` failed before.
