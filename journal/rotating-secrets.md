# Rotating secrets, and one audit line

## The problem

A change of `cluster_secret` stopped service for 17 s, and a node that restarted on a changed file could not rejoin. A token had one secret, and its name is its SQS key, so a second token was no way round.
Any certificate from the authority passed as a node's. A purge was logged on three nodes with no count or outcome, and a backup by the command not at all.

## Choices

The alternatives were turned down from reading.

| Question | Chosen | Turned down |
|---|---|---|
| How does the cluster's secret change? | Three steps: accept, use, drop | Two, with only a previous secret. The first node to get the file would show a secret that the others lack |
| What of connections that showed a dropped secret, or a revoked key? | They are closed, at both ends | Leaving them. A thief's would then stay for as long as the node runs |
| Which certificates are nodes'? | Those whose subject says so, or is this node's own | A second authority for peers: every existing cluster would need new certificates. The advertised host: a caller names its own |
| How is one revoked? | A file of certificates, compared by key | A signed CRL. It expires, and a missed renewal would then stop the cluster. The folder is trusted already |
| Who knows that an operation has ended? | Its client, or the gateway | The shards. Each sees only its own steps, and none knows the sum |
| How does a client tell a node? | In a request for the map, which any node answers for any token | A request of its own, which would add a case to every switch over requests |

A client's report can be left out or made up, though only under its own token's name. So the nodes' own lines stay, under the logger `asked`.
The report costs a cancel or an edit by the Java client one more round trip, and at most a second if no node answers.

## What is left

Clients do not check `revoked.pem`. A lease that outlasts the third step cannot be finished by a token that names its queues.
