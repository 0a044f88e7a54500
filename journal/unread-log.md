# A log that nobody reads

## The problem

The logger wrote to standard error on the caller's thread, and a pipe holds 64 KiB. With three nodes' readers stopped, about 860 cancels were answered, each with its audit line, and then 0 of 30 enqueues were saved.

## Options

- **Logback's asynchronous appender.** It drops in silence, and misses whatever else writes to standard error, such as the last words of a node that stops. It is also a larger dependency.
- **Refuse audited calls while the log is full.** No line would be lost, but a stalled collector would then stop cancels and purges, perhaps in the very incident that needs them.
- **A buffer in front of the stream.** Built, as `LogBuffer`. Lines are dropped whole. Audit lines have half of the room to themselves, and a metric, an alert and a later line in the log each tell of a gap.

`work` buffers only its own warnings. Its commands' output still waits for the reader, since that is the user's data, and a slow reader should slow the jobs.

## What is left

The JVM's own warnings go straight to standard output. An application that embeds the client chooses its own logger.
