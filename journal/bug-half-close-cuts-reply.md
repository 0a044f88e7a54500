# Open: a caller that closes its sending side gets a large reply cut short

**Found by** an independent, model-run test of HTTP replies, and bisected to 6388b61a. 5226a23d does not have it.

**How it shows.** A caller asks for a job of 900 KB and half-closes, as `nc -N` does. The stream ends before `Content-Length`, and pipelined replies never come.

**Cause, a guess.** Since `TCP_NOTSENT_LOWAT` is set, a large reply no longer goes to the kernel at once, and the channel closes while the rest waits.

Nothing has been tried, and there is no test yet.
