# Jobs that crash their workers

This is the first design, which emptied a worker for each suspect. [suspects-apart.md](suspects-apart.md) has the present one.

An expired lease cost an attempt. A job that kills its process, by a native crash or by running out of memory, therefore charged every
job that shared the worker. They fell due together, were delivered together and died together, until all were dead letters.

The options were weighed on paper, and only the last was built.

| Option | Against it |
|---|---|
| Never charge an expired lease | The culprit would crash workers for ever, which breaks promise 2 |
| Keep the suspects in the dispatcher's memory | A failover forgets them, so a job could stay uncharged for ever |
| Let the worker run a suspect alone | Only the Java client would, and HTTP pollers crash too |
| Run every job of a lost batch alone | Most workers die of a deploy or a lost machine. One with 64 jobs of an hour each would cost 64 worker-hours |
| Count shared losses in the job's status, and run it alone from the second | The culprit kills two batches before it is found, at no cost in attempts |

The dispatcher says in its report whether the lease had company, since only it knows. The shard keeps the count, as an extension
of the status that costs no byte while it is zero. A cluster below format 3 cannot store it, and charges as before.

A worker is emptied for a suspect, and held for it, only for a while. Otherwise one long job on a lone worker would stop the queue. The hold
grows fourfold with each further shared loss, so a job that takes an hour to crash is caught alone by its eighth.

SQS is exempt. Its receive count and its redrive policy are defined by receives, and a batch that times out counts for each message.

## What it cannot see

- A worker that takes jobs from two dispatchers is emptied only of one's jobs. A job that is its only one from the other is charged.

`WorkerCrashTest` has one culprit among twenty jobs with no retries, for subscriptions and polls, with and without the loss of the
dispatcher after each crash.

## On real processes: pollers needed a name

At 48807363, on three nodes: 16 jobs, of which one kills its worker's process, two attempts each, and a worker of 8 slots that is started again whenever it dies. One run each.

| Worker | Dead letters |
|---|---|
| `tidewater work`, which is the Java client | The one poisoned job |
| The Python client | The poisoned job and **seven others** |

The Python and Node.js workers poll again whenever a slot is free, so "a poll of its own" is not a process of its own. Each suspect came in its own poll, all ran together, and each was judged to have been lost alone.
The simulated test had one poll a worker, which is why it passed.

Polls already carried a `WorkerTag` whose ID is the same in every poll of one named worker. Leases are now counted, shared losses judged and wards opened by that ID, as they are by connection for subscriptions.
The same run then left only the poisoned job dead. Only giving suspects to a poller with nothing running would not do: a busy one is never empty, and they would wait for ever.

## Pollers without a name

Those, and the Java client's leases by hand, were still judged by the batch. In `WorkerCrashTest` that made dead letters of 7 of 19 good jobs. A Java client already names its process.
An unnamed HTTP poller has only its address, which may be one process or a whole fleet behind a proxy.

| Option | Against it |
|---|---|
| Treat the address as a name | Some job is always open there, so no expiry would be charged. Each job that hangs would then have the fleet emptied for it, for longer each time |
| Tell processes apart by their connections | A process has a pool of them, and a proxy mixes them |
| Put off the verdict until the other leases have ended | A retry would wait for the longest lease at the address |
| **Count only leases that have been out for a second as company, and never empty the address** | A culprit beside long jobs is charged only from its fifth crash |

Suspects still get a poll each at first, since two deploys can make suspects of all a fleet's long jobs. From the fourth loss an address runs one at a time, which separates the culprit from the rest, and other open leases no longer excuse it.
A job that is killed in the last second of its lease, by one that has just started, is still charged.

At first a Java process counted as a named poller, and suspects went to any worker. The chaos check, whose pollers are often late but never crash, then had 361 runs of suspects in 65 s instead of 99.
Each could empty a subscribed worker, and with it the idle slots of that client's other queues, which broke promise 5. Leases by hand are now treated like an address, and no subscribed worker is emptied for a type that has pollers.

### Suspects starved other types

At 28d546dd, in the chaos check at 1,500 sends a second, 2,305 instant jobs still waited 2.5 minutes after the load had stopped, with 3,100 late jobs of another type. `SuspectPollsTest` shows two causes in the model.

- The first type with suspects took every poll until it had none left, so another type's suspects never ran. Now the type whose suspects hold the fewest polls goes first. The stats gave no cause for the wait, which points to this one.
- Suspects took each poll that the controller had left free, so free polls never added up to the reserve that a backlog must leave. With 64 pollers, 18,547 of 19,200 jobs of 100 ms still waited after 20 s. With suspects held to a quarter of the polls while others wait, all were done within 12 s.

Jobs that are merely late at a live unnamed poller still become suspects, and drain at one to a poll. A later poll from the address does not clear them, because a restarted process, or another behind the same proxy, polls from there too.

## When the dispatcher is lost too

Such a lease used to cost an attempt, unless it was the last. It now counts as a shared loss, so it is charged only once the job has been sent to run alone.
