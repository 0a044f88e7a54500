# A poll that came after its notice of loss leased a job to nobody

**Found by** an independent, model-run test of partitions, on real nodes.

**How it showed.** A link of 5 ms between a gateway and a dispatcher was cut for 3 s. After the heal, 4 jobs that were in no reply were leased. With no retries they died without having run.

**Cause.** The gateway turned to a proxy, closed the cut connection, and [said that its polls were lost](../lost-deliveries.md). The dispatcher found no such polls, and forgot the notices at its next tick.
The kernel went on resending what the closed connection held, so the polls arrived after the heal and were served. The same held for an SQS receive, for a `Subscribe`,
and for a change of slots, which opened its ended subscription again.

**Fix.** A dispatcher remembers the latest notices by number and queue (`LostNumbers`), also for a queue that it does not know yet. A `Poll` or `Subscribe` that one of them names gets a `Redirect`.
No client uses a number twice, and one that draws another's by chance asks again under a new one. No message changed, so clients of 0.3.0 are covered too.

An abortive close was weighed and not built: it recalls nothing that a proxy or the network already holds, and does nothing for older clients.

**Cost.** Up to 512 KiB at a dispatcher, beside `--dispatch-memory`, and two look-ups for each poll, which were not measured.
A late request is still served by a dispatcher of 0.3.0, or if over 16,384 other notices have come since its own.

**Tests.** `LateRequestTest`: five of its six cases failed before. The real case left 4 such jobs before, and none in three runs after.
