# The slots of many removed jobs stayed taken after their workers had reported

**Found by** an independent, model-run test of dispatch.

**How it showed.** Under a concurrency of 600, 600 running jobs were purged and then completed. Only 213 new ones started, until the old leases ran out.

**Cause.** Past 128 in a shard, [kept leases](cancelled-job-frees-its-slot.md) were merged into a count, which no report could match. Both sides of a split also kept that count.

**Fix.** Nothing is merged. Each type's leases are kept in columns (`KeptLeases`), and the concurrency bounds their number.

**Cost.** They are logged whole with each change, at about 14 bytes a lease, and each report looks through them. That is quadratic in the number removed at once, and was not measured beyond 600.

**Test.** `LimitFailoverTest.eachReportFreesOneOfAnyNumberOfRemovedJobsSlots`, which got 213 of 590 before.
