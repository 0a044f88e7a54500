# Starting where people run it

Tests from outside found four ways in which a site's own set-up broke a start, or a worker.

| Problem | Chosen | Turned down, from reading |
|---|---|---|
| A JVM's warning was taken for the node's flags, and a collector in `JAVA_TOOL_OPTIONS` stopped it with no reason | The JVM prints to standard error, and the launcher turns every other collector off by name | Unsetting those variables. Sites give trust stores and agents in them, and `work`'s commands need them back |
| As a container's first process, `work` kept 85 zombies after 40 kills | The launcher's bash stays as the first process. None stayed | Waiting for orphans in Java, which would race with the JVM's own waits. An init in the image mends only that image |
| A StatefulSet could not grow past a removed node's number | The chart adds 1,000 to a pod's ID for each reuse | Random IDs. A pod that lost its volume would then come back as a stranger at a member's address |
| An empty settings file started a node with the defaults | It is refused | |

`_JAVA_OPTIONS` overrides the command line, so a collector there still stops the JVM, which now says why. An agent that prints to standard output still enters a command's output.
