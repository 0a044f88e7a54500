# A late edit undid a pause, and brought back a schedule

Found by an independent, model-run test of clients' records, with one node paused for 3 s. It woke, and passed on edits that had long been resent through another.

The control leader knew repeats only from the same node, and only in its own term. An edit now names the map version that its sender knew. The leader refuses it if the same policy, limit, schedule or duty has changed since,
or may have before its term. A live client fetches the map and sends it again. Nothing is stored.

Comparing with the whole map's version would make unrelated edits take turns. Those that change one thing at once still do, and a client's first edit may cost two more round trips.
`LateEditTest` and `LateCopiesTest` show it.
