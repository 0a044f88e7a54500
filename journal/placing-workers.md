# Placing workers, and how wide a queue is

This replaces the rules in [wide-queues.md](wide-queues.md) for who tells whom, for idle workers and for when to widen.

[seats.md](seats.md) has since replaced the one dispatcher that decides, and the places that clients worked out.

## The problem

Measurements on separate machines found four faults with one root: nobody knew how many workers a queue had or where they should be.

- A queue started one wide, so 30,000 workers dialled two nodes, and idle ones stayed there.
- Width followed jobs started, against a fixed 30,000 a second. A saturated dispatcher started 9,400 to 16,500, so it never widened, and two nodes of three dispatched nothing.
- Every dispatcher that was short of workers told every other: 16,500 messages a second for one queue without workers, 30 wide.
- A node that left the ranking shifted every later dispatcher's place, and with it most workers.

## One dispatcher decides

| Design | Why not, or why |
|---|---|
| The control group places each worker | It is off the path of every job, and a lone worker must tour the dispatchers within a second while that group is down |
| An owner that knows every pool of workers | It would need each pool's list of types, and 3,000 workers may have 3,000 lists |
| **An owner that matches needs, by type** | Built. A dispatcher that is short names types to the queue's first. That one tells each peer, once a round, whom its workers for each type should serve. The peer knows its own pools |

Traffic is two messages a dispatcher a round: 1,200 a second at a width of 30 (`SharingTest`). The owner keeps nothing, so a dispatcher that gets no answer for three rounds simply tells the next as well.
The rules for how many workers go were left alone, as every test of them passed unchanged.

Places are seats. When a node is down or slow, a standby takes its seat, or else only its own workers draw again.

## A worker asks first

A worker's first request goes to any node, which counts such requests. From the hundredth in a burst it reports them to the control group at once, and holds the answers until the burst ends, for a second at most.
In simulation 1,500 workers with one address then make under 2.2 connections each, the seed's included. That made the rule that idle workers stay put needless, and it is gone: a queue with many workers is wide before it is busy.

A worker with 16 slots or more for each dispatcher still divides them, and so still has a connection to each. One large worker cannot otherwise serve a wide queue without touring it.

## Width

Isolation needs slots: a dispatcher with 280 could not tell 700 slow types from the rest, and one with 840 could ([scale.md](scale.md)). The old rule stood in for that with "a third of the nodes", which kept three nodes at one dispatcher.
The rule now says it directly: widen for jobs or workers while each dispatcher keeps 800 slots. A dispatcher that lags when other nodes do not doubles the width whatever the slots, and the queue keeps that until its rate has halved.

My first version gave a dispatcher for each 1,000 workers, and exactly as many as were needed. On 30 machines a rising load then took a queue through widths 8, 12, 13 and 30 in its first four seconds, moving workers each time.
Workers now count from 200, so that the width is there before the load, and it changes only by doubling.

## Three machines

Three servers of 8 cores, with real payloads at 45,000 jobs a second, each sent 103 to 106 MB/s and used 2.0 to 2.3 cores. Before, they fell behind at 22,500.
