# One hung request held a Go or Ruby client's other enqueues for 30 s

**Found by** reading, and then shown by an independent, model-run test of the clients.

**How it showed.** A proxy held one enqueue, and passed on everything else. The same client's next, unrelated enqueue took 29.5 s in Go and 29.7 s in Ruby.

**Cause.** One batch is under way at a time. The probes pass, so the try lasts for the client's own limit.

**Fix.** These clients now pass a hung try [as Node.js and Python do](down-shard-ends-other-leases.md). After about a second, the waiting jobs that have no tie to it go beside it, under its floor.

Giving up the try and resending it with the waiting jobs would be shorter, and was rejected on paper. It adds load to a cluster that is only slow, and makes doubtful the jobs that were about to be saved.

**Test.** `HttpMishapsTest.aHungJobThatOthersHavePassedIsStillSavedAndBeforeThoseOfItsKey`.

**Cost.** A timer for each batch in Go. Two hung requests at once, or a large one, still hold up the rest, and so do 1,000 waiting jobs that are tied to the hung one. In Ruby the hung try's answer is read only between the tries that pass it.
