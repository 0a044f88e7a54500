# A dry redrive counts an ID twice beside a deletion

**Found by** the reference model, in 2 of 50,000 fresh scripts.

**How it shows.** An ID has two dead letters, of which a redrive would take one. A dry run counts both if the first is deleted or ages out between two of its steps. A real redrive counts rightly.

**Cause.** A dry run leaves no sign of what it has counted, so it counts a letter if no earlier one has its ID. After the deletion that is true of the second too.

**Open.** A fix would have to carry the counted IDs in the cursor. The model allows this count beside another bulk call, but not beside `keep_dead_ms`, so long runs still report that.

**Test.** `BulkCountsTest.aDryRedriveCountsAnIdOnceThoughItsFirstLetterIsDeletedMeanwhile`, which is expected to fail.
