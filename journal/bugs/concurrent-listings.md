# Concurrent listings ran the node out of heap

The same bug as [listings-kill-node](listings-kill-node.md).
