# Salvage dropped a later payload whose status it could not read

**Found by** a model's reading of every reader of a job's record, and then shown by a test.

**Cause.** A later payload is filed with the remembered IDs. Without its status, salvage left it out as one of those, and the job ran with its first payload.
With the whole index lost, an empty payload was taken for a possible remembered ID, and made its job a dead letter.

**Fix.** The record's own version number says that it is a payload.

**Test.** `SalvagedPayloadTest`.
