# The dashboard's forecasts were wrong, and parts of it could not be used

**Found by** an independent, model-run test in a browser. Each row has a test in `dashboard-truth.test.js`. No fix costs anything.

| It showed as | Cause | Fix |
|---|---|---|
| A backlog of ten minutes "clears in 12 s" | Types that share no workers were netted | The slowest type decides. One that only awaits its turn goes by its queue |
| A type that fails every job "clears", and is then "Clear" | Jobs that wait for a retry are not waiting | A type that only fails is stuck while it has jobs |
| "Growing" for 20 s after a burst, while it drained | The trend began before the burst | It begins at a peak from which the backlog has fallen ever since |
| The disk was "Full" when one queue met its own quota | Both are `refusing` | The statistics say which it is |
| Limits showed nothing for a type under a shared limit | It read only the type's own fields | It names the shared limit |
| The names `.` and `..`, and an ID with a line break, could not be reached | A browser resolves such segments however they are encoded, and a one-line field drops the break | A path may spell them `=.` and `=..`; the field keeps line breaks |
| On a phone a list had one letter a line, and a field spilled out | Columns had no least width, and the form did not wrap | Both do |
| Closing a dialog dropped the focus | Its button was redrawn meanwhile | A redraw keeps the element to which the focus will return |
