# A node could not start on a full disk that also held its temporary folder

**Found by** an independent, model-run test of storage. Every start exited 1, with the ballast unused.

**Cause.** Each start unpacked RocksDB's library anew, before the ballast could pay for anything.

**Fix.** The build unpacks the library beside its jar, and the tarball carries it. A node that cannot unpack its own runs that one. A copy kept in the data directory was turned down: it would count against the quota, and the first start of a new release would still need room.

**Cost.** 33 MB more in an installation. Such a start uses Java's own sockets, as Netty cannot unpack its library either.

**Without such a copy (K47).** Only glibc Linux on x86-64 and ARM has one, and a program that embeds a node has none. Such a node now unpacks the library in room from its ballast, which then has that much less for the drain. That is tested with a folder that cannot be made, and not on a full disk.

**Test.** `NativeLibrariesTest`.
