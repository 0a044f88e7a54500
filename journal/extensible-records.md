# Adding a field to a record that is already sent and stored

## The problem

The codec writes a record's components in order, with no lengths or field numbers ([record-codec.md](record-codec.md)). That is why it is fast, and why
nothing could be added. At ff5f4c3 seven features hid inside other messages (a negative subscription ID, an empty request that meant a vote, a
fake queue), because an unknown message closed the connection. Expiry, shared limits and crash suspects all needed new fields in `Job`, `Policy` and `Status`, which are nested in
lists inside log entries, spill files and control files that must keep opening.

## Options

These were weighed on paper; only the last was built.

| Option | Cost while unused | Old data |
|---|---|---|
| A length before every record | A byte or two a record, and a patch-up after each write | Needs a second decoder and a migration of every spill file |
| Protocol Buffers | A tag a field, and a second set of classes | The same |
| Optional components at the end of the outermost record only | None | Opens, but `Job` and `Policy` are never outermost where it matters |
| One trailer after the outermost value, for records at any depth | None: the bytes are identical | Opens unchanged |

## The trailer

Every outermost value has a known length: a frame, a row, a job's record, a file. So bytes left over after it can hold extensions. Each names the offset at which its
component would stand, which identifies its record without counting records. Records are immutable and the trailer's start is known only after parsing, so a value that has
a trailer is parsed twice. That copies a payload twice for a job with an extension, which was accepted because the main job has none.

## What went wrong

- The first version failed six transport tests, each by a timeout. A handshake frame ends with `\r\n\r\n`, so that an HTTP port answers at once, and those four bytes
  were read as a trailer. `JobRecords` also reads only the head of a job. Both now call `readPrefix`.
- The first plan was to decline an unknown message by echoing the varint after its tag. For a Raft message that would send a refusal with a meaningless ID to a peer. The frame's kind byte now says whether the message is
  a request, advisory or neither, so the receiver knows what to do with bytes that it cannot read.
