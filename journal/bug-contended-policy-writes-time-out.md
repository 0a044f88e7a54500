# Hundreds of different writes of one policy at once time out

**Open.** **Found by** an independent, model-run attempt to break [the fence against late edits](bug-late-policy-undoes-newer.md), which causes it. Of 500 at once, 361 and 386 ended as `unknown` after 15 s. 30 took 2 to 6 s. None had a wrong answer.

**Cause.** The leader takes one edit of a policy for each version of the map, as it cannot tell another that names the same version from a late copy. The rest fetch the map and try again.

The fence stays, since a late edit undid confirmed pauses. Queueing a client's own edits would not help, as each turn still takes a round of the map. A sender and a serial for each edit would, and has not been built.

**Test.** `LateEditTest.editsOfOnePolicyThatAreMadeAtOnceNeedNoSecondTry`, which is expected to fail. It shows the refusal, not the timeout.
