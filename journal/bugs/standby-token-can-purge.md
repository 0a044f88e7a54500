# A standby's token could purge the primary

**Found by** a model-run reading of the manual.

**How it showed.** Every node of a standby held a token with `admin` on `*` at the primary.

**Cause.** Pulls, the reading of schedules and the closing of the primary had no right of their own.

**Fix.** The right `mirror` allows just those three. It can still read every job, and close the primary, as a promotion must. A closing loses nothing, and can be undone.

**Test.** `GuardTest.aStandbysTokenCopiesAndClosesTheClusterAndChangesNoJob`.

**Cost.** Release 0.5.0 refuses a file of tokens that has the right, so make the token after the upgrade.
