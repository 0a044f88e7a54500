# After a planned promotion, jobs ran again whose completions had been confirmed

**Found by** an independent, model-run test, which recorded HTTP and SQS clients on real nodes.

**How it showed.** In two promotions under load, 2 of 2,158 and 8 of 3,195 saved jobs had their completion, failure or deletion confirmed by the primary, and then ran at the standby. The command said that nothing was lost.

**Cause.** A closed primary took outcomes, as a cluster that is closed for a restore does. Those that came after its last snapshot never reached the standby. The simulator's audit excuses every end after that snapshot.

**Fix.** A closed primary refuses outcomes with `replaced`. One that comes through a dispatcher is still logged, which may spare a second run, but is not confirmed. The worker then asks the shard, and is refused.

**Test.** `StandbyTest.aClosedPrimaryConfirmsNoEndThatItsStandbyLacks`.
