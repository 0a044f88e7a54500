package io.tidewater.control;

import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Sectors;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.wire.Checksums;
import io.tidewater.protocol.wire.Codec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small file that is replaced whole: a CRC32C of the rest, the format version, and one record.
 * From cluster format 6 a second checksum follows, which only confirms a mend.
 */
final class StoredFile<T> {

  private static final Logger LOG = LoggerFactory.getLogger(StoredFile.class);
  private static final String FOLDER = "control";
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final String folder;
  private final String name;
  private final Codec<T> codec;

  StoredFile(String name, Class<T> type) {
    this(FOLDER, name, Codec.of(type));
  }

  private StoredFile(String folder, String name, Codec<T> codec) {
    this.folder = folder;
    this.name = name;
    this.codec = codec;
  }

  /** The same file in a copy of a data directory. */
  StoredFile<T> under(String copy) {
    return new StoredFile<>(copy + "/" + folder, name, codec);
  }

  boolean exists(Disk disk) throws IOException {
    return disk.list(folder).contains(name);
  }

  /** Null if the file is missing or damaged. */
  @Nullable T read(Disk disk) throws IOException {
    if (!exists(disk)) {
      return null;
    }
    ByteBuffer bytes;
    try (DiskFile file = disk.open(path())) {
      bytes = ByteBuffer.allocate(Math.toIntExact(file.size()));
      Sectors.readForGood(disk, path(), file, 0, bytes);
    }
    boolean intact = bytes.capacity() >= HEADER_BYTES && bytes.getInt(0) == checksum(bytes);
    if (!intact && !mend(disk, bytes)) {
      LOG.warn("{} is damaged, and will be fetched again", path());
      return null;
    }
    int format = bytes.getInt(Integer.BYTES);
    if (format > ClusterMap.FORMAT_MAX) {
      throw new IOException(tooNew("the data directory", format, ClusterMap.FORMAT_MAX));
    }
    byte[] body = new byte[bytes.capacity() - HEADER_BYTES - trailerBytes(format)];
    bytes.get(HEADER_BYTES, body);
    return codec.decode(body);
  }

  /** A cluster of one copy has nowhere to fetch the file from. */
  private boolean mend(Disk disk, ByteBuffer bytes) throws IOException {
    if (bytes.capacity() < HEADER_BYTES
        || !Checksums.mend(bytes, 0, bytes.capacity())
        || !isConfirmed(bytes)) {
      return false;
    }
    LOG.warn("Mended a flipped bit in {}. The disk may be failing", path());
    try (DiskFile file = disk.open(path())) {
      file.write(0, bytes.duplicate().clear());
      file.sync();
    } catch (DiskFullException _) {
      // It is mended again at the next start.
    }
    return true;
  }

  /** Atomic and durable. Writes of one file must not overlap. */
  void write(Disk disk, int format, T value) throws IOException {
    replace(disk, format, codec.encode(value), /* syncs= */ true);
    disk.syncFolder(folder);
  }

  /** For a file that a power cut may take. Returns false, and leaves none, if it is too large. */
  boolean writeUnsynced(Disk disk, int format, T value, long bytesMax) throws IOException {
    byte[] body = codec.encode(value);
    if (body.length > bytesMax) {
      disk.delete(path());
      return false;
    }
    replace(disk, format, body, /* syncs= */ false);
    return true;
  }

  private void replace(Disk disk, int format, byte[] body, boolean syncs) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + body.length + trailerBytes(format));
    bytes.putInt(0).putInt(format).put(body);
    if (bytes.hasRemaining()) {
      bytes.putInt(secondChecksum(bytes));
    }
    bytes.putInt(0, checksum(bytes)).flip();
    String temporary = path() + ".new";
    disk.delete(temporary);
    try (DiskFile file = disk.open(temporary)) {
      file.write(0, bytes);
      if (syncs) {
        file.sync();
      }
    }
    disk.rename(temporary, path());
  }

  /** A full disk only delays a write. After any other failure the node must stop. */
  static void tolerateFullDisk(IOException failure) {
    if (!(failure instanceof DiskFullException)) {
      throw new UncheckedIOException(failure);
    }
  }

  static String tooNew(String what, int format, int formatMax) {
    return what
        + " has format version "
        + format
        + ", but this program reads only up to "
        + formatMax
        + "; run a newer Tidewater";
  }

  private String path() {
    return folder + "/" + name;
  }

  private static int checksum(ByteBuffer bytes) {
    return Checksums.ofRest(bytes, 0, bytes.capacity());
  }

  private static int trailerBytes(int format) {
    return format >= 6 ? Integer.BYTES : 0;
  }

  private static boolean isConfirmed(ByteBuffer bytes) {
    return trailerBytes(bytes.getInt(Integer.BYTES)) == 0
        || bytes.getInt(bytes.capacity() - Integer.BYTES) == secondChecksum(bytes);
  }

  private static int secondChecksum(ByteBuffer bytes) {
    CRC32 crc = new CRC32();
    crc.update(bytes.slice(Integer.BYTES, bytes.capacity() - 2 * Integer.BYTES));
    return (int) crc.getValue();
  }
}
