# A backup took its policies from a cut-off node

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** With one of three nodes cut from its peers, 3 of 10 backups through that node lacked a pause that had been set since. If a shared limit had also been deleted, the file named a limit that it did not hold, and its restore failed.

**Cause.** Policies and the cluster's format came from any node's map, and limits from the control group's leader. A merge read the pauses that it keeps in the same way.

**Fix.** A backup and a restore ask the leader for the map's version, and go from node to node until they have that map. Policies and limits come from that one map. For files that were written before, the check before a restore names the limit that must be defined.

**Wrong guess.** The first fix took the version from a read of a policy, and the script still failed: a node that hears nothing from the leader answers that read from its own map. The version now comes with the definitions. A leader or a node of 5226a23d leaves it out, so the gap lasts until the upgrade ends.

**Tests.** `AdministrationTest.thePresentMapIsNotTakenFromNodesThatAreBehind`, `BackupTest.aCheckNamesTheLimitThatABackupLacks`.
