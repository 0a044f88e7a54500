# A late cancel removed a newer job

Found by an independent, model-run test of clients' records, with one link cut for 3 s. A cancel's first try arrived after its resend had been answered and the ID used again.

The client looked the job up before each try, but the try named only the ID. It now names the job's key. If that job has gone, the client looks again.
`LateRemovalTest.ofACancel` and `LateCopiesTest` show it.
