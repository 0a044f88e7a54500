# A redrive ran an ID's older payload, and left the newest dead

**Found by** an independent, model-run test of the recipes.

**How it showed.** Ten documents were each edited twice with `run_again`, and both jobs died. The redrive ran the older payload of all ten, and did not say that it had left any letter.

**Cause.** A redrive takes each ID's first dead letter, and a `run_again` left no sign on earlier ones.

**Fix.** It [marks them as replaced](../jobs-of-one-id.md). A redrive leaves those, and counts every letter that it leaves as `skipped`.

**Cost.** It needs cluster format 6, and letters that were replaced before that have no mark. A replaced letter can still be read and deleted.

**Tests.** `RedriveTest.itTakesTheNewestPayloadAlsoAfterARestore` and `.itStartsNoEarlierPayloadOnceTheNewestHasCompleted`, and the reference model.

**Below format 6** the mark cannot be stored, so the bug stays there. Simulator seed 5000000000001 met that, as it raises the format midway. 

**Since 0.5.0** no format below 6 is served, and [a letter from before it is redriven only by its key](../one-stop-upgrade.md#dead-letters-from-before-format-6) (`UnmarkedLettersTest`).
