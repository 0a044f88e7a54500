# The ballast grew into the room of an oversized log

A node that restarted with a smaller quota and a damaged log passed that quota by 3%. The ballast was sized as if the log had its new size, while the old files were still being deleted one by one.
`FullStartTest.aDamagedLogWhoseFilesAreAllInUseGoesOnWithinSuchAQuota` had passed only because deletion won that race, and failed when the log's timing changed.

Fixed in 8e008d4f: the ballast leaves room for whatever the log still has beyond its bound.
