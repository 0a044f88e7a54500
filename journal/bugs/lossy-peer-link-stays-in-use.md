# A link between two nodes that loses packets stays in use

**Open. Found by** a check of bad links on three real nodes at 61121a6e0, with 80 jobs a second. It dropped 25% of the packets each way between a queue's dispatcher and one peer. All other links were sound.

**How it shows.** Some jobs start seconds late for as long as the loss lasts. In a run of 60 s the longest wait was 3.9 s, and 6.9 s for jobs with order keys, and 7 of its 10 spans had a wait of over a second. A run of 18 s had 3.0 and 4.0 s.
Enqueues stayed under 0.3 s, and no job was lost. Both ends were mostly not ready, and neither was called slow or sick. The cores were busy, but with a mute link in the same place every job was prompt again within 6 s.

Where all of a dispatcher's links lost 25%, in one run on four busy nodes, it was called sick after about half a minute. Until then jobs waited up to 12 s, and afterwards under 0.1 s.

**Cause,** by reading. `FailureDetector` goes by one silence at a time, and gives a dispatcher whose node answers in other matters 5 s. A lossy link stalls often, but seldom for so long, and nothing adds the stalls up as a client's `BadWay` does.
`Detours` carries none of the relay's messages. `HealthWatch` judges nodes, and each end does well with the third.

**Not tried.** The shard's lead could move to the third node, which has a sound link to the dispatcher. Or stalls could add up to a write-off, though that reruns the jobs that were just leased.

A relay could also count renewals that arrive much further apart than they were sent, and pass that dispatcher over as it does one whose leases come late. That reruns nothing.
But a starved socket thread at either end looks the same, and a wrong verdict would part a shard's jobs from its workers in an overload. It needs a trial on starved nodes first.

**Test.** `LossyPeerLinkTest.andBesideOneThatLosesPackets`, which is expected to fail. In its simulated world jobs wait 3 to 4 s if the link is one of the dispatcher's, and a few milliseconds if it is not.
