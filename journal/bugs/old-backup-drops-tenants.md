# Release 0.2.0's backup dropped tenants and priorities in silence

**Found by** reading, and shown by an independent, model-run test: none of 50 restored jobs had its tenant.

**Cause.** They are an advisory field, which that client skips as it decodes.

**Fix.** A sweep now names the newest format that its sender knows. At format 6, a shard refuses an export that names none, when it meets such a job.

**Wrong guess.** Sending the field as mandatory would not single out 0.2.0: 0.3.0 knows it only as advisory, and would fail too.

**Cost.** The two releases send the same request, so 0.3.0's backup of such jobs is refused as well.

**Test.** `ExportTest.aClientThatMayDropATenantIsRefused`.

**Still open.** At format 5, or with no such job, a 0.2.0 backup succeeds, without the settings and finished records that it does not know. Refusing it would refuse every backup by 0.3.0.
