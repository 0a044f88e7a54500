# A resent replacement was answered `saved`

Found by an independent, model-run test of `run_again`: after a leader's pause, an enqueue on a waiting job was told that its ID had been free.

A sender's mark listed serials without their answers, and every one was answered `saved`. From cluster format 4 the mark has the answers ([http-resends](../http-resends.md)). Plain duplicates are recorded too:
decided anew, a resent one could make a job after a later enqueue of its ID in the same batch.

A replayed `duplicate` was true when the first copy was handled, so the simulator now dates that sighting from the first copy that any node heard. `ResentEnqueueTest` shows both cases.
