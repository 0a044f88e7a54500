# After a graceful restart, polls waited at the wrong dispatcher

**Found by** an independent, model-run test that recorded clients' requests.

**How it showed.** Jobs saved just after a node was ready again waited 17 s beside their queue's open poll.

**Cause.** While shards still fed the standby, the first dispatcher referred idle polls to it. A poll kept that referral for its whole wait, and nothing called it back.

**Fix.** A referral lasts 100 ms. The poll then asks its usual dispatchers too.

**Cost.** A referred poll may be open at two dispatchers, and gives back what the second sends.

**Test.** `PollTest.aPollThatWasReferredToTheStandbyAsksTheFirstAgain`.
