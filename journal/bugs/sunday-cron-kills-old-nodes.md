# A schedule with `SUN-THU` crashed every node of the last release

**Found by** an independent, model-run test of upgrades. It came with [the fix that allowed such ranges](cron-week-from-sunday.md), and showed in a rolling upgrade and after a rollback.

**Cause.** The map stores a schedule's text as it was given. 5226a23d cannot read that range, and stops. Wider input was a new stored format, though no field had changed.

**Fix.** Such a range is refused below cluster format 4, where `0-THU` says the same.

**Wrong guess.** The check was first put in the control leader. The rerun still killed the old nodes, since one of them was that leader. The node that takes the request now makes it.

**Rejected.** Storing the rewritten text, which would show users a schedule that they had not written.

**Test.** `ScheduleFormatTest`.
