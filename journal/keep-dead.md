# Aging dead letters out

**The problem.** Jobs that expired unrun became dead letters, filled the quota, and kept every queue's jobs out for good.

| How to find the old ones | Why not, or why |
|---|---|
| `Deadlines`, as for expiry: a time for each block of 256 numbers | Letters are sparse and stay for weeks. Nine a second for 14 days would be 10 million blocks, over 1 GB |
| A janitor that walks all letters | No memory, but it reads for ever, and a pass over 10 million takes 20 minutes at its pace |
| A walk that stops at the first young job | A restore gives old letters high numbers, and types differ in how long they keep them |
| **A time for each stretch of 1,024 letters** | Chosen. One entry for 1,024 letters, no read while nothing is due, and any order of deaths |

Only the last was built; the figures above are arithmetic.

The deletion is the operator's event `Delete`, so a letter under `remember_ms` leaves its stand-in. A stretch is read only after a commit, since the deadline that was just forgotten may belong to a death that is not yet applied.

A new leader, or a change of the setting, reads every letter once.
