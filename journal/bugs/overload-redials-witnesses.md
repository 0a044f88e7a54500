# In a lasting overload, workers dialled their witnesses again and again

**Found by** seed 3 of `PastCapacityTest`, once an unrelated change had moved the random stream: 1,806 dials, against a bound of 1,200.
The test had been passing on lucky seeds. At 5226a23d three of ten others missed the bound too.

**Cause.** A worker that does not hear its busy dispatcher asks another node about it. That connection was closed three seconds after its last question, so each later doubt dialled a node that was just as busy.

**Fix.** A connection that is needed again within 30 s of such a close stays for 30 s. Fifteen seeds then made 186 to 576 dials, and passed the whole test, which is unchanged.

**Cost.** During an overload a worker keeps one more idle connection.

**Test.** `PastCapacityTest.twiceTheCapacityIsServedAtCapacityAndTheLimitsHoldAgainSoonAfter`.
