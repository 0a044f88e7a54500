# A link between two nodes that lost packets stayed in use

**Found by** a check of bad links on three real nodes at 61121a6e0, with 80 jobs a second. It dropped 25% of the packets each way between a queue's dispatcher and one peer. All other links were sound.

**How it shows.** Some jobs start seconds late for as long as the loss lasts. In a run of 60 s the longest wait was 3.9 s, and 6.9 s for jobs with order keys, and 7 of its 10 spans had a wait of over a second. A run of 18 s had 3.0 and 4.0 s.
Enqueues stayed under 0.3 s, and no job was lost. Both ends were mostly not ready, and neither was called slow or sick. The cores were busy, but with a mute link in the same place every job was prompt again within 6 s.

Where all of a dispatcher's links lost 25%, in one run on four busy nodes, it was called sick after about half a minute. Until then jobs waited up to 12 s, and afterwards under 0.1 s.

**Cause,** by reading. `FailureDetector` goes by one silence at a time, and gives a dispatcher whose node answers in other matters 5 s. A lossy link stalls often, but seldom for so long, and nothing adds the stalls up as a client's `BadWay` does.
`Detours` carries none of the relay's messages. `HealthWatch` judges nodes, and each end does well with the third.

**Fix.** `LossyLinks` adds the stalls up. A stall is a renewal that took 400 ms longer on its way than the one before it, by the dispatcher's own time of sending, so a dispatcher that stood still or a lasting delay makes none.
After four, each within 10 s of the last, the node's relays pass that dispatcher over as they do one whose leases come late, until it has had no such run for 30 s. That reruns nothing.

A starved socket thread looks the same, and a wrong verdict would part a shard's jobs from its workers in an overload. So there is none while another link of the node has stalled too.
In one trial, three real nodes of one core each got 15,000 jobs a second, which made healthy jobs wait 15 to 38 s, and one was killed and restarted. No link was called lossy.

**Not tried.** The shard's lead could move to the third node, which has a sound link to the dispatcher. Or stalls could add up to a write-off, though that reruns the jobs that were just leased.

**Not done.** The fix was not run on a real lossy link. Loss only on the way to the dispatcher counts only as far as TCP's lost acknowledgements delay the way back. Both ends can still be not ready.

**Test.** `LossyPeerLinkTest.andBesideOneThatLosesPackets`. In its simulated world jobs waited 3 to 4 s. On ten fresh seeds the longest wait was 3 or 4 ms, from 45 s after the loss began.
