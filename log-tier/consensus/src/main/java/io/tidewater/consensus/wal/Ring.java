package io.tidewater.consensus.wal;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.tidewater.consensus.WalReader;
import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments of the write-ahead log and the space in them. It grows by a file at a time up to its
 * bound, and then reuses the oldest. Only {@link WalReader}'s methods may be called from other
 * threads.
 */
public final class Ring implements WalReader, WalSegments {
  public static final long UNLIMITED = Long.MAX_VALUE;

  /** Written in full at the first start and used last, so that a full disk leaves room to work. */
  static final int RESERVE_FILES = 4;

  private static final Logger LOG = LoggerFactory.getLogger(Ring.class);
  private static final int OUTCOME_FILES_MAX = 10;
  private static final int FILES_MIN = 8;
  private static final long BYTES_MIN = FILES_MIN * 4L * BatchHeader.BLOCK_BYTES;
  private static final long USUAL_SEGMENT_BYTES_MIN = 4 << 20;
  private static final long SEGMENT_BYTES_MAX = 16 << 20;

  private final long bytesMax;
  private final Disk disk;
  private final ConcurrentSkipListMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
  private final ArrayDeque<SegmentFile> spares = new ArrayDeque<>();
  private final FileChores chores;
  private final LongAdder readBytes = new LongAdder();
  private int segmentBytes;
  private int filesWanted;

  /** More than is wanted only while a log that was written under another bound empties. */
  private int filesMax;

  /** Those of the reserve for which the disk has had no room since the start. */
  private int missingFiles;

  /** It is being made ready for the next segment. */
  private @Nullable SegmentFile nextFile;

  private Emptied emptied = () -> null;
  private int lastFileNumber;
  private long pinnedFrom;
  private long durableEnd;
  private boolean diskFull;
  private long limitBytes = UNLIMITED;
  private int usableFiles;
  private int pinnedFiles;
  private int idleFiles;
  private volatile boolean fillingUp;
  private boolean stuck;

  Ring(Disk disk, long bytesMax) {
    if (bytesMax < BYTES_MIN) {
      throw new IllegalArgumentException(
          "the write-ahead log needs at least " + BYTES_MIN + " bytes, got " + bytesMax);
    }
    this.disk = disk;
    chores = new FileChores(disk);
    this.bytesMax = bytesMax;
    long smallest = Math.min(USUAL_SEGMENT_BYTES_MIN, bytesMax / FILES_MIN);
    long bytes = Math.clamp(bytesMax / 32, smallest, SEGMENT_BYTES_MAX);
    useSegmentsOf(bytes / BatchHeader.BLOCK_BYTES * BatchHeader.BLOCK_BYTES);
  }

  private void useSegmentsOf(long bytes) {
    segmentBytes = (int) bytes;
    filesWanted = Math.max(FILES_MIN, Math.toIntExact(bytesMax / bytes));
  }

  @Override
  public int segmentBytes() {
    return segmentBytes;
  }

  /**
   * Takes over what recovery found, and makes up the reserve. This settles the size of a segment.
   * Blocking.
   */
  void adopt(List<Segment> found, List<SegmentFile> unused) throws IOException {
    List<SegmentFile> all =
        Stream.concat(found.stream().map(Segment::file), unused.stream()).toList();
    long formerBytes = formerSegmentBytes(all);
    if (formerBytes != segmentBytes && disk.usableBytes() < 2L * bytesMin()) {
      // A new reserve would take the room that draining needs, and the old one takes none.
      useSegmentsOf(formerBytes);
    }
    int formerFiles = formerBytes == segmentBytes ? all.size() : found.size() + RESERVE_FILES;
    filesMax = Math.max(filesWanted, formerFiles);
    for (Segment segment : found) {
      segments.put(segment.sequence(), segment);
      lastFileNumber = Math.max(lastFileNumber, segment.file().number());
    }
    for (SegmentFile file : unused) {
      lastFileNumber = Math.max(lastFileNumber, file.number());
      if (isWhole(file) && files() < filesMax) {
        spares.add(file);
      } else {
        file.delete();
      }
    }
    missingFiles = RESERVE_FILES - spares.size() - count(s -> isWhole(s.file()));
    if (count(s -> s.file().isGivenAway()) > 0) {
      // They take none of the log's room, and on a full disk they are of no use to it.
      filesMax = Math.max(filesMax, files() + missingFiles);
    }
    missingFiles = Math.min(missingFiles, filesMax - files());
    if (formerBytes != segmentBytes && lacksReserve()) {
      // A node that is over its new quota makes room only for these files, as it has yet to drain.
      long excessBytes = Math.max(0, disk.usedBytes("") - disk.quotaBytes());
      disk.makeRoom((long) missingFiles * segmentBytes - excessBytes);
    }
    try {
      while (lacksReserve()) {
        addToReserve(writeWhole(newFile()));
      }
    } catch (DiskFullException _) {
      // Only a node that runs can learn that its old files may go, which then make room for these.
      LOG.warn(
          "The disk lacks {} bytes for the write-ahead log, so this node stores little or nothing",
          (long) missingFiles * segmentBytes);
      diskFull = true;
    }
    disk.syncFolder(SegmentFile.FOLDER);
    recount();
  }

  boolean lacksReserve() {
    return missingFiles > 0;
  }

  SegmentFile newFile() {
    return new SegmentFile(disk, ++lastFileNumber);
  }

  /** Blocking, on any thread. */
  SegmentFile writeWhole(SegmentFile file) throws IOException {
    try {
      file.open();
      file.writeZeros(0, segmentBytes);
    } catch (DiskFullException e) {
      file.delete();
      throw e;
    }
    file.sync();
    disk.syncFolder(SegmentFile.FOLDER);
    return file;
  }

  void addToReserve(SegmentFile file) {
    spares.add(file);
    missingFiles--;
    recount();
  }

  /**
   * The size of the files that make up a reserve, which is today's unless the bound has changed.
   */
  private long formerSegmentBytes(List<SegmentFile> files) {
    Map<Long, Long> filesBySize =
        files.stream()
            .filter(file -> file.size() >= BYTES_MIN / FILES_MIN && !file.isGivenAway())
            .collect(groupingBy(SegmentFile::size, counting()));
    filesBySize.values().removeIf(count -> count < RESERVE_FILES);
    return filesBySize.isEmpty() || filesBySize.containsKey((long) segmentBytes)
        ? segmentBytes
        : Collections.max(filesBySize.keySet());
  }

  @Override
  public void read(long walPosition, ByteBuffer into) throws IOException {
    Segment segment = segments.get(Segment.sequenceOf(walPosition));
    if (segment == null) {
      throw new IOException("position " + walPosition + " has left the write-ahead log");
    }
    readBytes.add(into.remaining());
    segment.file().read(Segment.offsetOf(walPosition), into);
  }

  @Override
  public void prefetch(long walPosition, int length) {
    Segment segment = segments.get(Segment.sequenceOf(walPosition));
    if (segment != null) {
      segment.file().prefetch(Segment.offsetOf(walPosition), length);
    }
  }

  @Override
  public boolean isFillingUp() {
    return fillingUp;
  }

  public int bytesMin() {
    return RESERVE_FILES * segmentBytes;
  }

  @Override
  public boolean canGiveAway(long sequence) {
    Segment segment = segments.get(sequence);
    return segment != null
        && sequence < Segment.sequenceOf(durableEnd)
        && segment.file().size() == segmentBytes
        && !diskFull
        && idleFiles >= RESERVE_FILES - 1;
  }

  @Override
  public boolean isGivenAway(long sequence) {
    Segment segment = segments.get(sequence);
    return segment != null && segment.file().isGivenAway();
  }

  @Override
  public String giveAway(long sequence) {
    SegmentFile file = Objects.requireNonNull(segments.get(sequence)).file();
    file.giveAway();
    recount();
    return file.name();
  }

  @Override
  public void takeBack(long sequence) {
    Segment segment = segments.get(sequence);
    if (segment != null) {
      segment.file().takeBack();
      recount();
    }
  }

  @Override
  public boolean has(long sequence) {
    return segments.containsKey(sequence);
  }

  @Override
  public void recycle(Emptied files) {
    emptied = files;
  }

  FileChores chores() {
    return chores;
  }

  long readBytes() {
    return readBytes.sum();
  }

  @Nullable Segment newest() {
    return segments.isEmpty() ? null : segments.lastEntry().getValue();
  }

  /** Nothing before this position is in the ring any longer. */
  long start() {
    return segments.isEmpty() ? 0 : Segment.startOf(segments.firstKey());
  }

  long oldestPinnedEnd() {
    return Segment.startOf(pinnedFrom + 1);
  }

  /** Starts a segment. It needs a {@linkplain #freeSegments free} one. */
  Segment advance(long salt) {
    long sequence = segments.isEmpty() ? 1 : segments.lastKey() + 1;
    SegmentFile file = nextFile != null ? nextFile : takeFile();
    nextFile = null;
    Segment segment = new Segment(file, sequence, salt, chores.count());
    segments.put(sequence, segment);
    recount();
    return segment;
  }

  /** Chooses the next segment's file early, unless room is short enough to change the choice. */
  void prepareNextFile() {
    if (nextFile == null && !diskFull && freeSegments() > 2) {
      nextFile = takeFile();
      recount();
    }
  }

  /** Under any limit the ring stops growing, and above it gives up idle files. */
  public void limitTo(long bytes) {
    limitBytes = bytes;
    if (isLimited() && !diskFull) {
      setDiskFull(true);
    }
  }

  boolean isLimited() {
    return limitBytes != UNLIMITED;
  }

  /** Takes an idle file out of a ring that is over its limit. Null if none can be spared. */
  @Nullable SegmentFile takeExcessFile() {
    // An idle ring would otherwise keep the files that it made a reserve beside.
    boolean outnumbers =
        files() > filesMax && !segments.isEmpty() && segments.firstKey() < pinnedFrom;
    if (!outnumbers && (!isLimited() || diskBytes() <= limitBytes)) {
      return null;
    }
    SegmentFile file = null;
    if (!segments.isEmpty() && segments.firstKey() < pinnedFrom) {
      boolean needed = isWhole(segments.firstEntry().getValue().file()) && !hasFileToSpare();
      file = needed ? null : segments.pollFirstEntry().getValue().file();
    } else if (hasFileToSpare()) {
      file = spares.remove();
    }
    recount();
    return file;
  }

  /** The last free segment is kept for Raft's own records. */
  private boolean hasFileToSpare() {
    return usableFiles > RESERVE_FILES && idleFiles > 1;
  }

  void syncedThrough(long position) {
    durableEnd = position;
  }

  /** Segments wholly before this position may be reused. */
  void releaseBefore(long position) {
    if (Segment.sequenceOf(position) != pinnedFrom) {
      pinnedFrom = Segment.sequenceOf(position);
      recount();
    }
  }

  boolean mayGrow() {
    return files() < filesMax;
  }

  boolean isDiskFull() {
    return diskFull;
  }

  /** While the disk is full, the ring makes do with the whole files that it has. */
  void setDiskFull(boolean full) {
    diskFull = full || isLimited() || lacksReserve();
    if (diskFull && nextFile != null) {
      if (isWhole(nextFile)) {
        spares.addFirst(nextFile);
      } else {
        chores.unlink(nextFile);
      }
      nextFile = null;
    }
    recount();
  }

  /** Whether it can be written over from end to end, with no more room on the disk. */
  boolean isWhole(SegmentFile file) {
    return file.size() == segmentBytes && !file.isGivenAway();
  }

  int freeSegments() {
    return usableFiles - pinnedFiles;
  }

  long pinnedBytes() {
    return (long) pinnedFiles * segmentBytes;
  }

  public long capacityBytes() {
    return (long) usableFiles * segmentBytes;
  }

  /** What is left is for outcomes and for Raft's own records. */
  @Override
  public boolean isShortOfSpace() {
    return freeSegments() <= Math.clamp(usableFiles / 4, 1, OUTCOME_FILES_MAX);
  }

  /** The position before which the ring wants its space back, or 0. */
  public long agedBefore() {
    boolean pressed = diskFull || pinnedFiles >= usableFiles / 2 || idleFiles < RESERVE_FILES - 1;
    if (!pressed || segments.isEmpty() || pinnedFrom >= segments.lastKey()) {
      return 0;
    }
    // The room of one file is enough to free the next, but only if nothing younger takes it first.
    int count =
        isLimited() ? 1 : Math.max(1, Math.max(usableFiles / 4, pinnedFiles - usableFiles / 2));
    return Segment.startOf(Math.min(pinnedFrom + count, segments.lastKey()));
  }

  public long diskBytes() {
    long bytes = (long) spares.size() * segmentBytes + (nextFile == null ? 0 : nextFile.size());
    for (Segment segment : segments.values()) {
      bytes += segment.file().isGivenAway() ? 0 : segment.file().size();
    }
    return bytes;
  }

  /** Files that are given away never come round again, so then the reserve must be in spares. */
  private SegmentFile takeFile() {
    boolean savesSpares = !diskFull && count(s -> s.file().isGivenAway()) > 0;
    while (diskFull || files() >= filesMax) {
      boolean canReuse = !segments.isEmpty() && segments.firstKey() < pinnedFrom;
      if (!canReuse || (!diskFull && !savesSpares && !spares.isEmpty())) {
        return spares.remove();
      }
      SegmentFile oldest = segments.pollFirstEntry().getValue().file();
      boolean reusable = isWhole(oldest) && files() < filesMax;
      if (!reusable) {
        chores.unlink(oldest);
        continue;
      }
      chores.clear(oldest);
      if (!savesSpares || spares.size() >= RESERVE_FILES) {
        return oldest;
      }
      spares.add(oldest);
    }
    SegmentFile file = newFile();
    String old = emptied.take();
    if (old != null) {
      chores.recycle(old, file, segmentBytes);
    }
    chores.create(file);
    return file;
  }

  private void recount() {
    idleFiles = spares.size() + count(s -> s.sequence() < pinnedFrom && isWhole(s.file()));
    idleFiles += nextFile != null && isWhole(nextFile) ? 1 : 0;
    pinnedFiles = count(s -> s.sequence() >= pinnedFrom && (!diskFull || isWhole(s.file())));
    int neededFiles = count(s -> s.sequence() >= pinnedFrom) + RESERVE_FILES;
    filesMax = Math.clamp(neededFiles, filesWanted, filesMax);
    usableFiles = diskFull ? Math.min(filesMax, idleFiles + pinnedFiles) : filesMax;
    fillingUp = pinnedFiles > usableFiles * 2 / 3;
  }

  private int files() {
    return segments.size() + spares.size() + (nextFile == null ? 0 : 1);
  }

  private int count(Predicate<Segment> test) {
    return (int) segments.values().stream().filter(test).count();
  }

  @Override
  public boolean isStuck() {
    return stuck;
  }

  void setStuck(boolean isStuck) {
    stuck = isStuck;
  }
}
