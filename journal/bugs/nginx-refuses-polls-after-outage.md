# Behind the shipped nginx, every poll gets 502 for about 8 s after the cluster is well again

**Open. Found by** an independent, model-run test of this release's fixes, on real processes.

**How it shows.** Two of three nodes freeze for 9 s. Once all three answer `/readyz` with 200, nginx still refuses every `POST /v1/leases` with "no live upstreams": 503 and 481 polls, until 7.7 and 7.6 s later. A third run, under load, refused 333, while enqueues worked at once. With one node frozen none is refused.

**Cause.** f7f102286. The cut-off node hangs up and the frozen ones time out, so all three are left out for `fail_timeout=10s`. `upstream tidewater` has `backup` servers for this. `tidewater-polls` has none, as nginx allows none with `hash`. An `error_page 502` that falls back to `tidewater` might do.

**0.5.0.** Not run. Its file has no such upstream, and a cut-off node was never left out.

**Test.** None yet, and no fix was tried.
