# A clock that went wrong in small steps was followed for good

**Found by** an independent, model-run test of operations. A node that only dispatched gained 6 s in steps of 50 ms. It gave no warning, and jobs with an expiry of 5 s died unstarted beside a waiting worker.

**Cause.** `ClusterClock` took any step of under 250 ms into cluster time, without limit, and left it to the next comparison with peers to notice. A node with no replica never compared. Nor could a node outvote its own clock while one of its two peers was down.

**Fix.** Every member compares clocks at rest. A node follows its own clock only to within 250 ms of what its peers last showed, and asks once a second beyond that.

**Not chosen.** Asking as soon as the steps add up to 100 ms does nothing while a peer is down.

**Cost.** A node with no replica exchanges eight small messages twice a minute.

**Tests.** `ClusterTimeTest.aNodeWithNoReplicaComparesItsClockToo` and `aClockThatCreepsAwayIsNotFollowedEvenWithAPeerDown`.
