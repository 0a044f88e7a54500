# The sample systemd unit restarted a replaced node

**Found by** an independent, model-run test of operations, as a lead. It was not run under systemd.

**Cause.** A replaced process exited 1, on which the unit restarts it. The manual forbids that, since it then takes the ID back whenever its successor is silent.

**Fix.** It exits 2, which units that are already installed leave stopped. So does a replaced node without replicas, which learns of it from the map.

**What it leaves.** An enabled unit starts it again at the next boot. A mark in its directory would stop that, but also the wanted return of an old machine whose successor is lost.

**Test.** `ExitCodesTest`.
