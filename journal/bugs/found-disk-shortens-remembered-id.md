# A lost disk that turned up freed IDs that were remembered for a completion since

**Found by** an independent, model-run test of salvage.

**How it showed.** 20 jobs were edited and completed on two disks that were then lost. Over a minute later they completed again, under a `remember_ms` of 60 s. One disk turned up, and 9 s after that completion their repeats were `saved`.

**Cause.** `Merger.takeStandIn` chose between two stand-ins by when their payloads were enqueued. The old disk's was of a later edit, so it took the place of the live one, though it had expired.

**Fix.** In a salvage into a shard that serves, `Merger.keepsOut` lets a stand-in replace another only if it holds the ID for longer.

**Cost.** None is known.

**Tests.** `LateSalvageTest.aLostEditShortensNoHold` failed before where the lost edit completed. `butALongerHoldIsTaken` guards against leaving out too much. On real nodes the repeats stay `duplicate`.
