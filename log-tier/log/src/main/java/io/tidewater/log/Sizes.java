package io.tidewater.log;

/**
 * How a node's disk quota and log memory are divided.
 *
 * @param reserveBytes kept from enqueues, for compaction, the index and jobs in flight
 * @param indexRoomBytes what spills leave the index on a file system that is really full
 * @param entryBytes the size at which a log entry is full
 * @param pageBytes the size at which a page of a catch-up is full
 */
record Sizes(
    long quotaBytes,
    long memoryBytes,
    long walBytes,
    long reserveBytes,
    int indexRoomBytes,
    int fileBytes,
    int entryBytes,
    int pageBytes) {
  static long walBytesFor(long quotaBytes) {
    return Math.min(quotaBytes / 8, 2_000_000_000L);
  }

  /** The part of the reserve that records of finished jobs have when jobs fill the quota. */
  long finishedBytesMin() {
    return reserveBytes / 8;
  }

  /** A look-up may have to try each of their tables, so they are bounded on a large disk too. */
  long finishedBytesMax() {
    return Math.min(quotaBytes / 8, 8_000_000_000L);
  }

  /** How many senders a shard remembers before it spares the room. Each takes some 150 bytes. */
  int senders() {
    return Math.clamp(memoryBytes / 8_192, 1_024, 65_536);
  }

  static Sizes of(long quotaBytes, long memoryBytes) {
    long walBytes = walBytesFor(quotaBytes);
    long reserveBytes = Math.min(quotaBytes / 6, 2_000_000_000L);
    int fileBytes = (int) Math.min(64 << 20, Math.min(reserveBytes / 6, memoryBytes / 4));
    return new Sizes(
        quotaBytes,
        memoryBytes,
        walBytes,
        reserveBytes,
        (int) Math.min(32 << 20, reserveBytes / 8),
        fileBytes,
        (int) Math.min(256 << 10, walBytes / 128),
        Math.min(2 << 20, fileBytes / 2));
  }
}
