package io.tidewater.consensus.wal;

import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.Sectors;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A file of the write-ahead log, opened at first use. Whatever can throw blocks. */
final class SegmentFile {
  static final String FOLDER = "wal";

  private static final ByteBuffer ZEROS =
      ByteBuffer.allocateDirect((1 << 18) + BatchHeader.BLOCK_BYTES)
          .alignedSlice(BatchHeader.BLOCK_BYTES)
          .asReadOnlyBuffer();

  private final int number;
  private final Disk disk;
  private final String folder;
  private volatile @Nullable DiskFile file;
  private volatile long size;
  private volatile boolean givenAway;

  /** It may then also be among set-aside files, so losing one name does not free it. */
  private volatile boolean wasLinkedAtStart;

  SegmentFile(Disk disk, int number) {
    this(disk, FOLDER, number);
  }

  SegmentFile(Disk disk, String folder, int number) {
    this.disk = disk;
    this.folder = folder;
    this.number = number;
  }

  int number() {
    return number;
  }

  String name() {
    return folder + "/" + number;
  }

  long size() {
    return size;
  }

  /** It has, or may soon have, a second name, so what it holds must stay as it is. */
  boolean isGivenAway() {
    return givenAway;
  }

  void giveAway() {
    givenAway = true;
  }

  void takeBack() {
    givenAway = wasLinkedAtStart;
  }

  boolean isOpen() {
    return file != null;
  }

  void open() throws IOException {
    if (file == null) {
      DiskFile opened = disk.open(name());
      size = opened.size();
      noteLinks();
      file = opened;
    }
  }

  void noteLinks() throws IOException {
    wasLinkedAtStart = size > 0 && disk.isLinked(name());
    givenAway = wasLinkedAtStart;
  }

  void write(long offset, ByteBuffer bytes) throws IOException {
    write(offset, bytes, false);
  }

  void write(long offset, ByteBuffer bytes, boolean uncached) throws IOException {
    long end = offset + bytes.remaining();
    if (uncached) {
      opened().writeUncached(offset, bytes);
    } else {
      opened().write(offset, bytes);
    }
    if (end > size) {
      size = end;
    }
  }

  void writeZeros(long from, long to) throws IOException {
    for (long offset = from; offset < to; offset += ZEROS.capacity()) {
      write(offset, ZEROS.slice(0, (int) Math.min(ZEROS.capacity(), to - offset)));
    }
  }

  void prefetch(long offset, int length) {
    DiskFile opened = file;
    if (opened != null) {
      opened.prefetch(offset, length);
    }
  }

  void read(long offset, ByteBuffer into) throws IOException {
    opened().read(offset, into);
  }

  /** For recovery, which builds on what it reads. A bad sector reads as zeros. */
  void readForGood(long offset, ByteBuffer into) throws IOException {
    Sectors.readForGood(disk, name(), opened(), offset, into);
  }

  /** Its failure is never a {@code DiskFullException}, as nothing may be tried again after it. */
  void sync() throws IOException {
    try {
      opened().sync();
    } catch (IOException e) {
      throw new IOException("cannot sync " + name() + ": " + e.getMessage(), e);
    }
  }

  void rewrite(long from, long to) throws IOException {
    opened().rewrite(from, to);
  }

  /** Makes its first block durable as it now reads, unless that cannot be read. */
  void rewriteStart() throws IOException {
    int bytes = (int) Math.min(size, BatchHeader.BLOCK_BYTES);
    if (Sectors.readForGood(disk, name(), opened(), 0, ByteBuffer.allocate(bytes))) {
      rewrite(0, bytes);
    }
  }

  void delete() throws IOException {
    close();
    disk.delete(name());
  }

  void close() throws IOException {
    DiskFile opened = file;
    file = null;
    if (opened != null) {
      opened.close();
    }
  }

  private DiskFile opened() throws IOException {
    DiskFile opened = file;
    if (opened == null) {
      throw new IOException(name() + " is no longer part of the write-ahead log");
    }
    return opened;
  }
}
