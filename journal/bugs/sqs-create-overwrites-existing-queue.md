# CreateQueue replaced an operator's lease, or needed a right for a queue that existed

**Found by** an independent, model-run test of SQS and the Java client behind proxies, with TLS and tokens. After `policy set mail --lease 10m`, a worker's plain `CreateQueue` got `AccessDenied`, and an admin's with a `VisibilityTimeout` cut the lease to 30 s.

**Cause.** `CreateQueue` took a queue to exist only if it had been created, while `GetQueueUrl` also goes by its policy and its jobs.

**Fix.** `CreateQueue` replaces no attribute that is set: another value gets `QueueNameExists`. A caller without the `admin` right succeeds if `GetQueueUrl` would, and the attributes are those that it asks for.

A queue's first `CreateQueue` still adds attributes and tags that nobody has set. Refusing those too would be SQS's rule. But here a send or a quota may come first, and a program that then creates its queue with a redrive policy would fail at every start. The guarantee used to say that it changes nothing on any queue that exists, and now states this case.

**Test.** `TokensTest.creatingAQueueThatHasAPolicyNeedsNoRightAndReplacesNothing`.

**Cost.** A program whose `VisibilityTimeout` differs from the lease that an operator set now gets an error.
