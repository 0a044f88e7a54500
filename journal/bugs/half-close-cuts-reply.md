# Fixed: a caller that closes its sending side got a large reply cut short

**Found by** an independent, model-run test of HTTP replies, and bisected to 6388b61a. 5226a23d does not have it.

**How it showed.** A caller asked for a job of 900 KB and half-closed, as `nc -N` does. The stream ended after 271 KB, and pipelined replies never came.

**A wrong guess.** That `Connection` closed before its last write, or that a read after the end of input made Netty close. A stack trace from the channel's close showed a failed *write* instead.

**Cause.** After the end of input the socket awaits no event. Netty 4.2.21 then deletes it from epoll's set, but still records it as added. When a reply does not fit the
kernel's buffer, Netty asks for `EPOLLOUT` with a *modify*, which fails for a socket that is not in the set. 6388b61a only exposed this: `TCP_NOTSENT_LOWAT` made writes wait from 128 KB and not from megabytes.

| Option | Verdict |
|---|---|
| A later Netty | There is none |
| Drop `TCP_NOTSENT_LOWAT` | Not built. Larger replies would still be cut, and slow readers need it |
| Keep reading after the end of input | Not built. Level-triggered epoll would spin |
| **Never submit an empty set of events** (`KeptRegistration`) | Chosen. It covers every socket, and can go once Netty is mended |

The test is `HttpServerTest.soDoesOneWhoseRepliesAreLargeOrPipelined`. It got 338 and 271 KB of 900 without the fix.
