# `chaos` refused the late rerun of a job that had begun

**Found by** an independent, model-run review of the checks against the manual. It has not been seen in a run.

**How it would show.** A Java worker runs a job that can expire, and every node is down for longer than the lease. The loss costs no attempt, so the job may run again as attempt 1, after its deadline: "a job started after it had expired".

**Cause.** The check was out of date. A job whose worker has renewed its lease [no longer expires](../../docs/using/jobs.md#expiry), and a Java worker renews just before it calls the handler.

**Fix.** The deadline binds each run up to the first that may have been renewed.

**Test.** Two pairs of histories in `FeatureCases`, from "a lost lease that nobody renewed" on. The old check refused both sound ones.
