# Release 0.3.0's backup of a format 6 cluster forgot what followed its dead letters

**Found by** an independent, model-run test of backups. After a restore, a redrive ran five replaced payloads, and five cancelled IDs were held.

**Cause.** A letter's `sequel` is an advisory field, which 0.3.0 skips. Its export was refused only for tenants and priorities.

**Fix.** At format 6, a shard refuses every export of jobs that names no client format.

**Cost.** The program that takes backups must be upgraded by the time that the cluster's format rises.

**Test.** `ExportTest.atFormatSixAnEarlierReleaseIsRefused`. It replaces `aClientThatMayDropATenantIsRefused`, which demanded that such an export of a plain job succeed.
