# Two recipes could give different jobs one ID

**Found by** an independent, model-run reading of the recipes.

**How it showed.** Message `1` of workspace `acme/eu` and message `eu/1` of `acme` made one job.

**Cause.** `WorkspaceImport` and `FanOut` joined an ID's parts with a slash.

**Fix.** Each part but the last is URL-encoded.

**Test.** `WorkspaceImportTest.namesWithASlashDoNotShareAnId`, which failed before the fix.
