# 200 paused tenants in 100 types slow the other tenants' jobs 8 to 50 times

**Open.** **Found by** an independent, model-run test of tenants' limits, on real nodes.

**How it shows.** Three nodes of 1 GB hold 200,000 small jobs of 400 tenants in 100 types, and 200 of the tenants are paused. In two runs the others' jobs drained at 98 and 642 a second, and jobs of another, empty queue waited up to 2.8 and 8.1 s. With nobody paused that was 5,083 a second, and 0.12 s.

**Cause.** Probably that of [limited tenants](limited-tenants-stall-node.md): a few stack samples show the dispatcher adding and evicting tenants' records. They also show shards in `Rescan.step`.

**Test.** None. In simulation, with 2,000 and 10,000 paused lanes and one subscribed worker, the free jobs drained as fast as with no pause. Shards named the lanes for the first second or two, and then no more. So the endless listing of limited tenants did not show, and the cause may differ. The real runs had HTTP pollers and more jobs, and computing takes time there.
