# A copy of a data directory could take its node's place

It was known from [the design](../addresses.md), in two forms.

**Fixed: the node is running.** A peer that was cut off from it, and not from the copy, believed the copy. Two processes could then vote under one ID. The peer now also asks through up to four third nodes that share a group with the owner, and turns the copy away if any of them reaches it.
Nodes of the last release do not pass the question on. The test is `AddressTest.aNodeThatIsCutOffFromAPeerIsNotMisledByItsCopy`. The older test of a misled node now cuts the owner off from all.

**Fixed later: the node is down, or nobody reaches it.** The copy has the same files and sends the same messages as the node would after a move, which must be believed.

| Idea | Why not |
|---|---|
| Store the directory's inode or the machine's ID | A snapshot keeps the first, and a container changes the second. Moving a directory to a new machine changes both |
| Copies that are turned away warn their seeds | It fails if the down node's copy starts a second earlier, or alone |
| An operator confirms each move | Nodes in containers or on DHCP would stay down after every restart |

A drill's clients reached the live cluster through such a copy. [Its seeds tell it from a move](../drills.md). The tests are `AddressTest.aCopyOfANodeThatIsDownDoesNotTakeItsPlace` and those of drills.
