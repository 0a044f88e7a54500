package io.tidewater.server.storage;

import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.Index;
import io.tidewater.platform.ReadableFile;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The index's blobs. A small one is a row's value. A large one is a file, which RocksDB then never
 * copies, and an empty row: the file is written before the row, and deleted after it.
 */
final class Blobs implements Closeable {
  /** A file costs two syncs, and a row is read whole for any part of it. */
  private static final int ROW_BYTES_MAX = 32 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(Blobs.class);
  private static final HexFormat HEX = HexFormat.of();

  private final Path folder;
  private final Index rows;
  private final OpenFiles open;
  private final SecondSums sums;

  /** By name, which is the key in hexadecimal. */
  private final Map<String, Long> fileBytes = new ConcurrentHashMap<>();

  Blobs(Path folder, Index rows) {
    this.folder = folder;
    this.rows = rows;
    sums = new SecondSums(folder, folder.resolveSibling("blob-sums"));
    open = new OpenFiles(this::openListed);
  }

  /** Deletes the files that a crash left with no row. */
  void recover() throws IOException {
    for (File file : Objects.requireNonNullElse(folder.toFile().listFiles(), new File[0])) {
      if (!file.getName().matches("([0-9a-f]{2})+")) {
        continue;
      }
      if (rows.get(HEX.parseHex(file.getName())) == null) {
        Files.delete(file.toPath());
      } else {
        fileBytes.put(file.getName(), file.length());
      }
    }
    sums.keepOnly(fileBytes.keySet());
  }

  /** Makes the files of a write durable, and returns its changes to rows. */
  List<Index.Change> prepare(List<Index.Change> changes) throws IOException {
    List<Index.Change> toRows = new ArrayList<>(changes.size());
    boolean wroteFile = false;
    for (Index.Change change : changes) {
      if (change instanceof Index.PutBlob(byte[] key, byte[] blob) && blob.length > ROW_BYTES_MAX) {
        writeFile(key, blob);
        wroteFile = true;
        toRows.add(new Index.Put(key, new byte[0]));
      } else {
        toRows.add(change);
      }
    }
    if (wroteFile) {
      Folders.sync(folder);
    }
    return toRows;
  }

  /** An earlier try may yet take effect, so its file is neither cut nor deleted. */
  private void writeFile(byte[] key, byte[] blob) throws IOException {
    String name = HEX.formatHex(key);
    Path path = folder.resolve(name);
    try (DiskFile file = create(path)) {
      sums.record(name, BlobFile.write(file, key, blob));
    } catch (IOException e) {
      if (!fileBytes.containsKey(name)) {
        Files.deleteIfExists(path);
      }
      throw e;
    }
    fileBytes.put(name, BlobFile.bytesFor(blob));
  }

  private DiskFile create(Path path) throws IOException {
    try {
      Folders.create(folder);
      return new ChannelFile(path);
    } catch (IOException e) {
      throw FullDisk.explain(path, e);
    }
  }

  /** Follows the write of these changes. */
  void deleteFiles(List<Index.Change> changes) throws IOException {
    for (Index.Change change : changes) {
      if (change instanceof Index.Delete(byte[] key)) {
        deleteFile(HEX.formatHex(key));
      } else if (change instanceof Index.DeleteRange(byte[] from, byte[] to)) {
        for (String name : fileBytes.keySet()) {
          byte[] key = HEX.parseHex(name);
          if (Arrays.compareUnsigned(from, key) <= 0 && Arrays.compareUnsigned(key, to) < 0) {
            deleteFile(name);
          }
        }
      }
    }
  }

  private void deleteFile(String name) throws IOException {
    if (fileBytes.remove(name) != null) {
      open.forget(name);
      sums.forget(name);
      Files.deleteIfExists(folder.resolve(name));
    }
  }

  byte @Nullable [] read(byte[] key, int from, int to) throws IOException {
    String name = HEX.formatHex(key);
    byte[] part = fileBytes.containsKey(name) ? readFile(name, key, from, to) : null;
    if (part != null) {
      return part;
    }

    byte[] value = rows.get(key);
    if (value != null && value.length < to) {
      throw new DamagedIndexException.InBlob(folder.resolve(name) + " is damaged or missing");
    }
    return value == null ? null : Arrays.copyOfRange(value, from, to);
  }

  private byte @Nullable [] readFile(String name, byte[] key, int from, int to) throws IOException {
    try (ReadableFile file = open.open(name)) {
      return BlobFile.read(file, key, from, to, (at, block) -> writeBack(name, at, block));
    } catch (NoSuchFileException _) {
      return null;
    } catch (DamagedIndexException | FileSystemException | ClosedChannelException e) {
      throw e;
    } catch (IOException e) {
      throw Unreadable.ofBlob(folder.resolve(name) + ": " + e.getMessage());
    }
  }

  private void writeBack(String name, long position, ByteBuffer block) throws IOException {
    Path path = folder.resolve(name);
    if (sums.refutes(name, position, block)) {
      throw new DamagedIndexException.InBlob(path + " is damaged");
    }
    try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
      file.write(block, position);
    }
    LOG.warn("Mended a flipped bit near offset {} of {}. The disk may be failing", position, path);
  }

  /** Opening a file that was just deleted would make it anew. */
  private ReadableFile openListed(String name) throws IOException {
    if (!fileBytes.containsKey(name)) {
      throw new NoSuchFileException(name);
    }
    return ScatteredFile.open(folder.resolve(name));
  }

  long diskBytes() {
    return fileBytes.values().stream().mapToLong(Long::longValue).sum();
  }

  @Override
  public void close() throws IOException {
    open.forgetAll();
  }
}
