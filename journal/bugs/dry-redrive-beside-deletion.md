# A dry redrive counts an ID twice beside a deletion

**Found by** the reference model, in 2 of 50,000 fresh scripts.

**How it shows.** An ID has two dead letters, of which a redrive would take one. A dry run counts both if the first is deleted or ages out between two of its steps. A real redrive counts rightly.

**Cause.** A dry run leaves no sign of what it has counted, so it counts a letter if no earlier one has its ID. After the deletion that is true of the second too.

**Fix.** From cluster format 6 the cursor carries the counted IDs that have records further on. The model no longer allows a higher count.

**Cost.** Each such ID lengthens a dry run's cursor. It carries 1,024 at most, and any others are counted as before.

**Test.** `BulkCountsTest.aDryRedriveCountsAnIdOnceThoughItsFirstLetterIsDeletedMeanwhile`.

For 1,025 such IDs, `soItDoesWithMoreSuchIdsThanItsCursorCarries` counts 1,026, and is expected to fail.

**Closed in 0.5.0.** [A later entry](../unknown-is-an-answer.md#what-earlier-fixes-had-left) says what became of the rest, and its tests replace any that are named above as expected to fail.
