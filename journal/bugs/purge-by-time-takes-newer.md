# A purge by time removed a payload that came after the cutoff

**Found by** an independent, model-run test of `run_again`.

**How it showed.** A job shown as enqueued 1.7 s after the cutoff was purged, and missing from a listing from that time on.

**Cause.** That of [grown payloads](grown-payloads.md).

**Fix.** The same. An expiry that a policy sets later also counted from the first payload, and now counts from the newest.

**Test.** `ReplacedJobTest.aSelectionByTimeGoesByTheNewestPayload` and `anExpiryThatIsSetLaterCountsFromTheNewestPayload`.
