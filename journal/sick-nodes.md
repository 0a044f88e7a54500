# One verdict on a node's health

## The problem

Four parts each had their own idea of a bad node. Relief compared lags, readiness looked at one write, repair asked only whether heartbeats came, and `node list` called any unready node `starting`.
So on six real nodes, a dead node's copies went to one whose syncs had taken 5 s for half a minute. They had not finished after 90 s, and a second loss stopped two shards. The stalled node also kept its own replicas for good.

## The choice

`HealthWatch` gives each node one `Health`, and the planner, the map, readiness and the commands read that. `SlowNodes` is now one of its inputs.

| Signal | Why this one |
|---|---|
| A write takes 2 s, and four times the median of the nodes with replicas | 2 s is where readiness already drew the line. Without the median, an overloaded cluster would copy itself onto its idle spares |
| Behind on its replicas, though relieved | "Unready for 30 s" alone would replace every node that catches up on a large backlog. For the same reason it counts only once the node has caught up since its start |
| Behind, with a mean round trip of 100 ms and four times the median commit | See below |

I had thought that relief would catch every bad link. On four real nodes, one with 20% loss was not judged at all in 90 s: it lost its shards by elections before relief could act, and relief looks only at nodes with work. So a node that is behind now probes its peers too.
In a second run it was sick within 13 s and emptied within 50. It was then given copies again after its rest, so an emptied node now goes on probing, the control group's nodes. Only a unit test covers that last step.

A sick voter is not a lost one: it still votes, so a move that is under way is disturbed only if the sick node is the one arriving.

An emptied node writes nothing, and so would look well at once. It probes its disk until a write is quick, and then rests for 30 s, doubled at each relapse. A node that still has replicas does not rest, as its work shows its state. In a cluster of three, a rest would only keep a mended node unready.

Heartbeats say `caughtUp` beside `ready`. Readiness now follows the verdict, so a verdict that followed readiness would never end.

On the six real nodes, one run: the repair ended 42 s after the kill, as it does with no slow disk, and the stalled node had been emptied too. A second loss then delayed no enqueue by over 0.1 s.

## Not built

Preferring a sick node to no copy at all, where it is the only spare. A copy there took over 90 s for 5 MB, and held up other repairs meanwhile.
