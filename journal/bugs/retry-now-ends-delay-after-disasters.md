# After salvages and a merge, retry-now ended the delay of a new payload

**Open. Found by** the model with disasters, at seed 88020005268. It fails at 299f3045 and at 4252d719.

**How it shows.** A job failed, and was later given a payload with a delay of 60 s through `run_again`. After a move, two salvages and a merge, `retry-now` counted it, and it ran 50 s before it was due.

**Cause.** Not traced, and no fix was tried. Four short scripts with those steps, but no spill or move, passed.

**Test.** None yet. `rigs/model/run --seed 88020005268 --count 1 --disasters --any-pairs` shows it.
