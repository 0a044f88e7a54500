# Open: a finished job runs again if the files that show its end answer late

**Found by** a model's reading of the code and the manual.

**How it shows.** After `accept-risk` a shard goes on from a copy that is behind, and asks its nodes' set-aside files which of its jobs had finished. A node that is silent for two seconds is passed over, and those jobs run again. By reading, so they do if the end lies before damage in that log.

**Cause.** The shard serves nobody while it asks, and cannot remove a job later, as a producer may by then have been told `duplicate`.

**No fix was tried.**

**Test.** `SalvageGapsTest.aFinishedJobStaysAwayThoughTheNodesThatKnowAreSlowToAnswer` is expected to fail.
