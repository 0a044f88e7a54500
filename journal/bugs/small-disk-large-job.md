# A valid 1 MiB job stopped a node whose file system was small

**Found by** an independent, model-run test of storage, on a file system of 100 MB with no `--disk-quota`.

**Cause.** A quota that was set had to be 128 MiB or more, but the default was not held to that. The log's segments were then too small for the job.

**Fix.** The default is at least 128 MiB. The node then stops taking jobs when the file system fills, as under any quota that is larger than its disk. Refusing to start was turned down, since such nodes exist.

**Test.** `DefaultQuotaTest`.
