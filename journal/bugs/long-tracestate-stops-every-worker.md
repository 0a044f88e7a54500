# One job with a long `tracestate` ended every `work` that got it

**Found by** an independent, model-run test of the clients, on real processes.

**How it showed.** A job had a `tracestate` of 140 KB. The worker exited 1 at all twelve starts, and the job stayed unfinished.

**Cause.** The header was copied into the environment, where Linux allows 128 KiB for a variable. A command that cannot start counts as the worker's fault.

**Fix.** A value of over 32 KiB, which is no valid trace header, is left out, and the job runs.

**Test.** `CommandProcessesTest.aTraceThatNoEnvironmentHoldsIsLeftOut`.
