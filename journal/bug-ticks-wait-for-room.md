# The simulator wants a schedule's ticks while dead letters fill the disks

**Open, in the check. Found by** simulator seed 73036755 on 5226a23d (`ONE_JOB_A_TICK`).

At the end every shard holds only dead letters, and its replicas report no room. The manual lets ticks wait then. `Simulation` asks for them before it deletes the dead letters, so they cannot come. The check should make room first and then still want every tick. It has not been changed, and has no test.
