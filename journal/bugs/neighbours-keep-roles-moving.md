# Neighbours' short bursts keep leads and seats moving

**Open.** **Found by** [the hour on 27 servers](../many-machines.md#the-whole-hour), in which workers were moved every 4 s.

**Cause.** A node gives up a role after some seconds of shortage, and takes it back after 30 s. A neighbour's burst of 4 to 16 s is over before the move has paid for itself.

**Not tried.** Requiring 30 s of shortage unless a node is away, or a wait that grows each time a shortage turns out to have passed. `RoomTest` asks for relief within seconds, and [giving up roles did pay](../many-machines.md#with-and-without-giving-up-roles) in a zone's cut, so either needs a comparison on real machines.
The planner also does not know that Raft hands no lead to a node that owes payloads.

**Test.** `LongBrownoutTest.noRoleMovesOnceTheFaultsAreOver` is expected to fail.
