# Why a full cluster looked healthy

## The problem

With every enqueue refused, the dashboard said "Not filling" in green, `status` was content and no alert fired. Two seconds earlier the forecast had been 4.6 minutes.

All three compared the directory's size with the quota. But the quota refuses long before that: it keeps a sixth as a reserve, an eighth for the write-ahead log, and room for every job's status and spill copy.
The directory never gets near the 85% at which the alert stood. And once jobs are refused nothing grows, which the forecast read as good news.

Nothing caught it because every test of the quota asked producers, and every test of monitoring ran on a healthy cluster.

## The choice

Lowering the alert's threshold would fit one quota and one payload size. Nodes now report the number that admission itself uses, the room left for jobs, and each leader reports whether a majority has none.
`RefusingTest` holds the two together: the room that an empty node forecasts must be within a tenth of the bytes that it then takes, and `refusing` must follow the producers' 507s in both directions.

The first version sampled the state. The outside check then found `refusing` false in about half of its samples while 30% to 70% of enqueues were refused, because with workers
running, room comes and goes many times a second. A refusal is now also reported for two seconds after it happens.

The other wrong readings had the same cause, which was a verdict made from the absence of a signal. A type that the dispatcher had no job of was "Keeping up" though paused, a list that failed to load was
"No dead letters", and a node that had not yet timed out was "all well". Each now needs a positive signal, or says that it has none.
