# Behind the shipped nginx, one bad node held up producers and workers

**Found by** an independent, model-run test of the clients and the shipped deployments. It showed in three ways.

| Fault | Showed as | Cause | Fix |
|---|---|---|---|
| A node is cut off | It got 96% of the tries, and half of the enqueues failed | Sound nodes hold polls, so `least_conn` chose the one that answers 503 at once | At nginx's request a cut-off node hangs up instead, and nginx leaves it out |
| A node is frozen | Workers took nothing for 30 s | Polls and outcomes had a timeout of 330 s, so the node was never marked | Polls reply within 5 s and time out at 10 s. Outcomes time out at 16 s, and SQS's actions on messages at 25 s |
| None | An idle worker took 13 s to stop | `least_conn` never gave a poll's end to the poll's node | Polls have their own upstream, chosen by a hash of the poll's name |

These other ways were weighed, and not run.

- `proxy_next_upstream http_503` counts a POST only with `non_idempotent`, which would also repeat enqueues after a timeout. One shard without a leader would leave out every node.
- Plain round robin still gives a cut-off node a third of the tries, so an SDK's three would all fail now and then.
- A short timeout with no cap on the wait would break every poll that waits longer.

**Tests.** `NginxTest.aPollsEndReachesItsNode` and `aLongPollRepliesBeforeNginxTakesItsNodeToHang`; `HttpServerTest.onlyACutOffNodeHangsUpOnAProxyThatAsksForItInPlaceOfA503`.

**Cost.** An idle worker polls three times as often. While most nodes are down, callers get nginx's 502, whose outcome is unknown, in place of a 503 that names the cause. The file lists the nodes three times. Nodes of 0.5.0 ignore the cap, so the new file must follow the nodes' upgrade.
