# A dispatcher that held only crash suspects called for no worker

**Found by** a model's reading of `Balancer`, and then shown in the dispatcher's model.

**How it showed.** In a wide queue, a suspect waited beside a worker that was idle at another dispatcher. It takes a dispatcher that has just lost its last worker, as a crash does, since only that one still fetches jobs.

**Cause.** Suspects stand apart from a type's other jobs, and only the others counted as waiting.

**Fix.** Both count.

**Test.** `SuspectsElsewhereTest`.
