# The simulator blamed the cluster for a script that was still asleep

Seed 9107010 failed `EVERY_JOB_FINISHES` at 5c7f0391. It was a fault of the rig, and no job was lost or stuck.

Before a purge, a script waits for twice the clocks' skew. A storm's clock jumps had made that longer than the run. The scripts' leftover jobs are removed only when all scripts have ended, so they stayed.

That wait now ends when the script's time is up. The purge's bound still allows for the skew, and no check changed. `PlayerTest` failed before.
