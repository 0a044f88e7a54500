# Two nodes that start cold may take the wrong one of their clocks

**A limit**, and [checked as one](../what-cannot-be-fixed.md). It was known from the design of [cluster time](../cluster-time.md).

All nodes are off for two hours, and two start with clocks an hour apart. Either the outage lasted two hours and one clock is behind, or it lasted one and the other is ahead. Their disks and messages are the same in both cases, so any rule is wrong in one.
They take the earlier time, so jobs are late and none is early or expires too soon. Waiting for the third node would turn one wrong clock into an outage. When it does answer, the time is right within 3 s (`ClusterTimeTest.aThirdNodePutsTheWrongOfTwoClocksRightAtOnce`).

A correction of most clocks takes a minute for the same reason: at first it looks just like a bad time server.

**Test.** `ClusterTimeTest.twoNodesThatStartTogetherAfterALongOutagePickTheRightClock`, which is expected to fail.
