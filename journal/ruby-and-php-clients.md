# Clients for Ruby and PHP

A trial as a new user refused Tidewater for the web tier. There was no client for either language, and the obvious Active Job adapter lost jobs in silence:
`retry_on` enqueues the job while it still runs, under the same `job_id`, and got `duplicate`.

## The ID of an Active Job retry

| ID | Result |
|---|---|
| `job_id` | Every retry is dropped |
| A new one for each enqueue | A crash between saving the retry and completing the job forks the chain of retries |
| `job_id/executions`, as first proposed | Loses a job that resumes itself and holds its count of executions still, and the second enqueue of one instance |
| `job_id`, and for a job that has an ID already, that with its executions and a digest of the earlier ID | Chosen. A rerun gives the same ID, and each link of a chain a new one |

`ActiveJobTest` has a case for each row. When `retry_on` has used up its attempts it raises, and the policy would have added ten more. The adapter makes that a dead letter, so `attempts: 3` means three.
Only the `retry_stopped` notification tells such an error from one that nothing handles.

## Should a PHP request number its jobs?

Numbering makes a resend exact, but each request would be a new sender, and a shard has room for 4,000 to 65,000 in five minutes. That is 13 to 220 requests a second.

- **Always number.** Past that rate, `Resends` answers `unknown` to every resend that has no recorded answer, from any HTTP client. A PHP tier would spoil the failovers of the Node.js services beside it.
- **Number, and drop the numbers after such an `unknown`.** This was the plan until that code was read. It mends PHP's own resends and not the others'.
- **One sender for each PHP process, with serials from the clock.** Plain PHP keeps nothing between requests, so the name would come from the host and process ID. Those repeat across containers, and a job would get another's answer and be lost.
- **Resend under one ID, unnumbered.** Chosen at first, on the guess that a job would seldom finish between two tries. It was wrong: see below.
- **Number, but have shards record each job on disk.** Chosen. SQS calls already had such records, for the same reason, so `Tidewater-Short-Lived` only selects them. `longLived` keeps the mark in memory, for daemons.

The first three were judged from the code, and not measured.

### Why a frozen node ran jobs twice

The kernel of a frozen process still accepts connections and their requests. The client leaves after two seconds and saves the job elsewhere, where it finishes. The node wakes, reads the request, and finds the ID free.
Six PHP loops made a new client for each job, and one node of three was stopped for 7 s.

| | Jobs | Ran twice |
|---|---|---|
| Unnumbered, in clear | 666 | 18, which is each request that chose the frozen node |
| Unnumbered, with TLS | 620 | 1. The others never got past the handshake |
| Recorded on disk, in clear | 988 | 0 |
| The same with TLS | 660 | 0 |
| The same through nginx, stopped for 19 s | 1,959 | 0. Two requests waited 16 s |

Refusing enqueues after a stall, as is done for cancels, would have mended most of these. It would not mend a job that was saved just before the freeze, with its reply unsent.
The records did not show in the time of single jobs: 186 to 285 jobs/s without, and 202 to 351 with, in turns. At 1,000 a call it was 34,800 to 53,600 without and 27,100 to 39,900 with, which may be a cost.
A record cannot hold a batch's handle, so a request with a final job takes a sender's mark after all.

### Connections

Persistent sockets were left out too: a request that dies amid an exchange would leave its reply for the next request to read as its own.
The client has its own small HTTP reader, as cURL is an optional extension, and PHP's HTTP stream can neither say whether a request was sent nor wait on while it probes the node.

## Where the Ruby worker differs from Python's

- A job that can expire starts once its extension is answered, not once it is written. That costs it a round trip, and needs no hurried connections.
- A lease is renewed until its outcome is answered, and a renewal awaits no earlier one. So nothing is sent twice side by side.
- A large result keeps its slot until it is saved, in place of a window that adapts to the link.
- There is no standby process, so a native call that holds the interpreter's lock stops renewals. Handlers run at the lowest priority, which shortens their time slices. Sixteen that spun for 25 s all kept their leases of 10 s, in one run.

## Types

Debian and conda-forge have no static checker for either language: no Steep, Sorbet, PHPStan or Psalm. npm has Intelephense, which is a language server for editors under a licence of its own. The gem's public calls have RBS signatures, which `rbs validate` checks, and which a test enforces while it makes each call.
PHP's declarations are enforced as it runs, under `strict_types`. Nothing checks the array types in its comments.

TypeProf 0.21 comes with Ruby 3.1, and `--show-errors` was tried as a checker. It gave 152 distinct errors in the gem with the signatures, and 132 without.
None of some 100 that we read was a fault: it cannot resolve `raise`, `**options` or an instance variable that no signature declares. A filter for those would leave a check that proves little, so it is not used.

## Runs

[The figures](../docs/reference/performance.md#one-ruby-or-php-process) are from `rigs/acceptance/load`.

In one run with TLS and tokens, each of three nodes was paused for 5 s and then killed, and one of two Active Job workers was killed.

| Load | Result |
|---|---|
| 3,000 Active Job jobs that each failed twice under `retry_on` | All finished, with 2 extra runs |
| 285 PHP processes of one job each, a tenth of them of 900 KB | All were saved and ran once. The slowest enqueue took 2.1 s |

The first run of the suite found one bug: `due_at` called `Time#to_time`, which only a library adds.
`ConformanceFaultsTest` failed once by its own fault. The producers ended during the last pause, so its change of policy met the second in which a resumed node answers 503, as documented. It now resends after that reply alone.
