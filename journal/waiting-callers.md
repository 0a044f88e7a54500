# One rule for the beat

## The problem

The commonest way to use a queue is to wait for each enqueue. With [the beat](loops-and-beats.md), such callers seemed to get [up to a third fewer jobs a second](cost-of-size.md#callers-that-wait-for-each-answer) than from 18101d19, even with a second rule for them.
And on six real machines a calm enqueue had a median of 12 ms and a p99 of 26 to 31, where a bare program had 5 and 13.

No workload can wait for its answers, so we wrote `scripts/callers`.

## The cause

Three nodes and the callers on 12 cores of a busy machine. Each column is one run, and each pair ran within two minutes.

| Jobs a second; median, ms | 18101d19 | Two rules | 18101d19 | One rule |
|---|---|---|---|---|
| 128 clients | 28,600; 4.4 | 41,900; 2.9 | 25,800; 4.8 | 28,600; 4.3 |
| 32 clients | 13,100; 2.4 | 13,200; 2.4 | 10,700; 2.8 | 11,500; 2.7 |
| 16 clients of 4 threads | 22,100; 2.9 | 26,000; 2.3 | 20,600; 3.1 | 22,200; 2.5 |
| 128 that rest for 7 ms between calls | 11,800; 4.0 | **9,800; 6.5** | 11,400; 4.4 | 13,700; 2.6 |

**The loss of a third did not show.** Nodes triple their rate over their first 12 s, and like runs differ by 20%, so the earlier runs of 4 s may have measured that.
The real loss was among callers that do some work between calls, which nobody had tried. The second rule needed nine requests in ten to follow the last within 16 ms. These callers fall just short of that, and so got the beat of a crowd that waits for nothing.

## The rule

The beat is a share of the time in which the average client comes back. Now a round trip to another node counts as coming back.
A request's serial shows how many jobs its client has sent to all nodes, and its floor how many it has out. The jobs since its last visit, over the most that it has lately had out, are its round trips (`Visitor`).

A caller with one job out thus gets a share of its own round trip, on any number of nodes. So does a client that several waiting threads share. A sender that never waits soon has several out, and is judged much as before.
There is no threshold to fall short of, and `BlockedSenders` is gone.

At first each job out counted once. Senders that never wait then seemed to make a round trip every 20 to 30 ms, so six nodes or more wavered between beats of 2 and 4 ms. Nine real nodes cost 330 to 420 µs a job on a busy machine, and a model of the rule showed why.
Now each job beyond the first counts twice.

Two constants then changed, each in a commit of its own:

- **The producers' beat stops at 4 ms,** where it reached 8. The six machines used a third of a core each, so the wait bought nothing. A large, lightly loaded cluster [pays in CPU](cost-of-size.md#what-each-change-gains), which was not measured again.
- **The share is a sixth,** where it was a third. `steady.json` on three nodes gets 2 ms for 4.

## Options not taken

| Option | Why not |
|---|---|
| A share of the time between a sender's jobs, whether or not it waits | On paper. Every cluster would get a beat of 1 or 2 ms, however thin its load |
| The client says that it is waiting | Released clients would not, and a client cannot tell whether its caller waits on a future |
| No shared sync or trailing follower under short beats | One run: 35,400 and 12,700 jobs a second for 128 and 32 clients, which is within the noise |
| No beat for a few busy clients | One run, with the sixth and a shorter round in the client: 50,800 and 17,600. It was not timed by itself, and the same rule paces workers that drain flat out |

## The roofline

A lone caller's round trip is 1.1 to 1.2 ms, which is one sync and about ten wake-ups. With 32 callers there is no beat, and it is 2.4: a job waits for its shard's last entry, and then for the sync under way.
Only a second sync in flight could shorten that.

## On a quiet machine

32 cores, one run each. The three commits were not timed one by one.

| Jobs a second | 128 clients, twice | 32 | 32, generated IDs | 16 of 4 threads | 1 |
|---|---|---|---|---|---|
| 18101d19 | 18,900, 29,600 | 12,900 | 13,000 | 20,700 | 720 |
| 2993bca88 | 30,700, 35,900 | **12,300** | 13,400 | 24,900 | 802 |

There `steady.json` had an enqueue median of 4.9 ms and a p99 of 10.6, at 88 µs a job.
