# A node without shards that could not send stayed ready, and hung every call

**Found by** an independent, model-run test of [eef0f6fc](mute-node-stays-ready-and-hangs-calls.md), on real nodes. It was there before that commit too.

**How it showed.** A dispatch-only or drained node heard its peers, but could not dial them. `/readyz` stayed at 200, and all 36 enqueues there failed after 15 s.

**Cause.** That fix assumed that the control group's leader speaks only when asked. It also sends updates to silent nodes, and each passed for an answer.

**Fix.** That leader too counts only while the connection to it is whole.

**Test.** `CutOffTest.soIsOneWithoutShards`, which failed before. On real nodes of both kinds, `/readyz` was 503 and the enqueues got "cut off" at once.
