# `work` could not kill a command's children while its payload was unread

**Found by** an independent, model-run test of the clients. Four copies of one job's program ran at once under one slot.

**Cause.** `Process.destroyForcibly()` also closes standard input, and so waited for the thread that was blocked writing the payload to a pipe that a child still held. The children's turn never came.

**Fix.** Kill by the process's handle, which closes no stream. It costs nothing.

**Test.** `EverydayUseTest.aCommandsChildrenAreKilledThoughItsPayloadIsUnread`.
