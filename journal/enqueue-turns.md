# A flood delays only itself

## The problem

A node held senders back with one budget of 64 MiB for all unanswered enqueues ([back-pressure.md](back-pressure.md)). That bounds memory, not time. One producer of 40-byte jobs filled it with
some 200,000 of them, and every other sender stood in that line: quiet types had a p99 of 2 to 5 s on five cores. With the producer's own buffer cut to 1 MiB it was 245 ms, and the flood no slower. So the line was pure delay.

## Options

| Option | Why not |
|---|---|
| A smaller budget | A second's work on two cores is 5 ms on a large node, and a distant follower needs more in flight than a near one |
| A window in the Java client | Other clients would not have it, and twenty floods would have twenty windows |
| A fixed target for the delay | With followers 60 ms away every enqueue would be late, and the window would shut |
| Turns inside admission alone | The flood's entries would still fill the rounds of the thread, the log and the relay, which all others share |
| **One window a node, sized by delay, and turns at its door** | Chosen |

The window keeps an enqueue's time under twice the quickest recent one plus 20 ms, or plus 250 ms while only heavy senders use it. As in TCP's BBR it runs empty once every 5 s while it is full, or the standing queue would become the
quickest time and the target would double each epoch. A sender with under 64 KB unanswered skips the line, as a sparse flow does in FQ-CoDel, so ordinary producers never meet any of this.
The others get 256 KB a turn, and their sockets are not read while they wait.

Requests that a node passes on to another leader take no turn, since their time says nothing about this node. The leader's budget for them is still one of bytes.

## Room for producers

120 idle workers on nodes that take 100 clients let 7 of 30 enqueues through. A role in the handshake was the first idea. But one client may produce, work and administer, and much of the crowd is
not yet anything: every client first asks its seed for the map, and then leaves that connection idle for up to a minute. So a connection's first real request gives it its role. Workers may take
three quarters of the seats and producers seven eighths, and a connection that only follows the map gives way to a newcomer. Evicting workers instead was rejected, as each would dial again and evict another.

## The first version put the drain first

The design says that enqueues go before the drain. The first governor paused the results of the backlog's reads for up to 100 ms, and the window shrank whenever enqueues were slow, whatever the cause.
Both were wrong. In the recovery of `brownout-short.json` at scale 2, with 90,000 jobs/s offered, one second saved 27,000 jobs and finished 104,000, and enqueues waited 14 s. With the governor off it was 6 s.

- A paused read only comes back larger, as the dispatcher pulls by what it lacks. The drain is now metered by jobs, where the relay serves a pull.
- The window took the drain's delay for its senders' fault. It now grows freely while the backlog shrinks faster than its guaranteed share, and time in line counts as an enqueue's wait.
- After a stall, hundreds of ordinary producers each had over 64 KB to send, and all shared one small window. Each now keeps its 64 KB outside the window.

The drain's share is measured, and is no fraction of a thread: the backlog must keep shrinking by a quarter of the intake. So when a node cannot do both, it is the senders that slow down.

At first the drain yielded once enqueues waited 5 ms on average. That cut the drain of `bench depth` with 5 KB jobs from 92,000 a second to under 70,000, and bought nothing. On `brownout-short.json` at scale 1.5,
in different sittings, the enqueue p99 was 58 ms with 5 ms and 57 ms with 20, while the drain reached 122,000 and 141,000 jobs a second. So it is 20 ms: the governor prevents starvation, and does not cure tails.
One short run of `bench depth` with 20 ms, on a busy machine, drained 70,000 a second, so its rate is not shown to be back.

## A smaller queue for light senders

On five cores the flood still left the others a p99 of 205 to 261 ms from send to start. Their median enqueue took 35 ms, which is the window's own target, and each node's G1 paused a hundred times for over 20 ms.
Five clusters ran at once, on five cores each, with one run for each row:

| Nodes | The others' p99, ms | The flood took, s |
|---|---|---|
| G1 with `MaxTenuringThreshold=1` | 186 | 42 |
| ZGC | 172 | 45 |
| **G1, with 5 ms of queueing and a least window of 64 KB** | 130 | 45 |
| The same, with `MaxTenuringThreshold=1` | 127 | 46 |
| The same, with ZGC | 84 | 46 |

The smaller window is in. Only nodes of four cores and 1 GB of heap use ZGC. It was not given to smaller ones, as it has no compressed pointers, and their memory bounds were measured with G1.
A flood's first request looks light, so it used to put itself under the tight target for 10 s. That mark now ends when its sender turns out heavy.

## What is left

With five million 40-byte jobs flat out on five cores, the others' p99 from send to start is 111 ms on nodes of 1 GB in one run at 97b7328d, where the aim was 100. A crowd of light senders is not slowed by the window, as each keeps its 64 KB.
That took a limit of another kind, and fair queueing in place of turns ([past-capacity.md](past-capacity.md)).
