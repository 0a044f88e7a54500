# A late copy of a resume undid a later, confirmed pause

**Found by** an independent, model-run attempt to break 538fc555, which caused it. A client resumed types that were not paused while a node was stopped. An operator then paused them, and 42 of 84 were not paused afterwards.

**Cause.** That commit let edits in one draft of the map pass each other, since none of them is confirmed. But an edit that changes nothing is confirmed and not recorded, so only the later edit fences its copy.

**Fix.** That half of the commit is undone: an edit fences older ones from the moment it is drafted.

**Cost.** 500 different writes of one policy at once take 3 to 9 s, where they took 1 to 3 ([figures](contended-policy-writes-time-out.md)).

**Test.** `LateEditTest.aConfirmedEditThatChangedNothingDoesNotUndoOneInTheSameDraft`. It replaces a test that asserted the wrong admission.
