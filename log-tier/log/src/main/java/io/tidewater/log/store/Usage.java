package io.tidewater.log.store;

/**
 * What a store occupies.
 *
 * @param hotMemoryBytes the heap that describes hot jobs, and holds statuses that the index lacks
 * @param looseBytes records from peers that are only in memory
 * @param hotBytes records that may yet be spilled
 * @param owedBytes records of cold jobs that were put off, and need room when they are paid
 * @param writingBytes files that are being written or deleted
 * @param garbageBytes the part of {@code fileBytes} that finished jobs take
 * @param vacatingBytes the part of {@code fileBytes} whose jobs are being copied out, so that it
 *     can go
 * @param statusBytes what the index will gain if every job fails
 * @param nameBytes what the names of queues and types take in the index, or will when spilled
 */
public record Usage(
    long hotMemoryBytes,
    long looseBytes,
    long hotBytes,
    long fileBytes,
    long writingBytes,
    long garbageBytes,
    long vacatingBytes,
    long jobs,
    long statusBytes,
    long nameBytes,
    long owedBytes) {
  public static final Usage ZERO = new Usage(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);

  /** With no debt. */
  public Usage(
      long hotMemoryBytes,
      long looseBytes,
      long hotBytes,
      long fileBytes,
      long writingBytes,
      long garbageBytes,
      long vacatingBytes,
      long jobs,
      long statusBytes,
      long nameBytes) {
    this(
        hotMemoryBytes,
        looseBytes,
        hotBytes,
        fileBytes,
        writingBytes,
        garbageBytes,
        vacatingBytes,
        jobs,
        statusBytes,
        nameBytes,
        0);
  }

  /** What a store that will spill and compact no more takes until it is erased. */
  public Usage onDisk() {
    return new Usage(0, 0, 0, fileBytes, writingBytes, 0, 0, jobs, 0, nameBytes, 0);
  }

  public Usage plus(Usage other) {
    return new Usage(
        hotMemoryBytes + other.hotMemoryBytes,
        looseBytes + other.looseBytes,
        hotBytes + other.hotBytes,
        fileBytes + other.fileBytes,
        writingBytes + other.writingBytes,
        garbageBytes + other.garbageBytes,
        vacatingBytes + other.vacatingBytes,
        jobs + other.jobs,
        statusBytes + other.statusBytes,
        nameBytes + other.nameBytes,
        owedBytes + other.owedBytes);
  }
}
