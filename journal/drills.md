# Keeping a drill away from the live cluster

## The problem

A copy of a data directory has the live cluster's map. Started at another address while its node was down, it took that node's place, and a purge that was meant for the drill removed 200 of 200 live jobs.
[An earlier entry](bugs/copy-takes-its-nodes-place.md) held that a copy cannot be told from a move. It overlooked that a drill has other seeds.

## The rule

A node dials the addresses in its map only once the map is *confirmed*: it lists this node, or one that this node hears from, at the address where that really is. Until then the node dials only its seeds and the nodes that it meets through them.

That alone leaves three ways through, all found on paper.

| Way | What closes it |
|---|---|
| A client fetches the map from the copy, and dials the live leaders itself | An unconfirmed map is handed out without the addresses that the node has not found. A node that has met nobody hands out none, so a real move's clients never see such a map |
| The copies elect a leader, which lists them where they are. That confirms the address of a node that has no copy | Such a leader erases every address that it has not found, in the same delta. A node that turns up later is an ordinary move |
| An empty node joins the drill, and gets the map | The same rule holds for it, as the copy is not where that map says |

## Options

| Option | Outcome |
|---|---|
| A `--drill` flag | The default would stay unsafe |
| A stored mark, passed from node to node with a list of barred addresses | Copies of different ages disagree on the list, and a cluster that moved with a dead member would carry it for good |
| **The rule above** | Built. It stores nothing and adds no message |

The first two were weighed on paper.

## What it costs

A moved node needs a running seed. With one seed that did not lead, it at first missed the 2 s in which a move must be ready: the seed checked its claim for a second, and only then could it make that claim to the others.
The seed now introduces itself at once.

A copy that has a live seed, or advertises its node's own address, is that node.
