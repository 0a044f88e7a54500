# In development, an Active Job worker hung once a file was edited

**Found by** a model-run check of what the clients assume of other software.

**How it showed.** Inside the application's executor, where `rails runner` runs its code, no job ran after an edit.

**Cause.** The waiting main thread held a share of Rails' interlock, and a job's thread waits for all shares before it reloads the code.

**Fix.** `work` gives up its thread's shares while it waits.

**Test.** `ActiveJobTest.aWorkerInsideTheExecutorLetsItsJobsReloadTheCode`.

**Cost.** It reads the count of shares through `raw_state`, which Rails does not document. It was run with Rails 6.1 only.
