# Every token can read every queue's policy

**Open (K36). Found by** reading, and then shown on a real node.

**How it shows.** A Java client whose token may only enqueue to two queues lists the policies of all the others.

**Cause.** Clients route by the cluster map, and each gets all of it. No fix was tried.

**Test.** `TokensTest.butLearnsNoneOfAnotherQueue` is expected to fail.
