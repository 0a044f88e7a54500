# Concurrent listings ran the node out of heap

The same bug as [listings-kill-node](bug-listings-kill-node.md).
