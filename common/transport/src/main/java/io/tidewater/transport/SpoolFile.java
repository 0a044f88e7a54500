package io.tidewater.transport;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The blocks of all {@link Spool}s, in one private temporary file, so that they take one descriptor
 * together. It exists only while a block is taken, and has no name, so a crash leaves none.
 * Thread-safe.
 */
public class SpoolFile {
  public static final int BLOCK_BYTES = 4 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(SpoolFile.class);

  private final BitSet taken = new BitSet();
  private volatile @Nullable FileChannel file;

  /** Takes the first free block, which keeps the file no longer than was ever needed at once. */
  synchronized int take() throws IOException {
    if (file == null) {
      file = open();
    }
    int block = taken.nextClearBit(0);
    taken.set(block);
    return block;
  }

  synchronized void free(List<Integer> blocks) {
    blocks.forEach(taken::clear);
    FileChannel unused = taken.isEmpty() ? file : null;
    if (unused != null) {
      file = null;
      try {
        unused.close();
      } catch (IOException e) {
        LOG.warn("Could not close the temporary file of slow callers: {}", e.toString());
      }
    }
  }

  protected void write(ByteBuffer bytes, long position) throws IOException {
    for (long at = position; bytes.hasRemaining(); ) {
      at += requireNonNull(file).write(bytes, at);
    }
  }

  void read(ByteBuffer bytes, long position) throws IOException {
    for (long at = position; bytes.hasRemaining(); ) {
      int count = requireNonNull(file).read(bytes, at);
      if (count < 0) {
        throw new EOFException("the temporary file of slow callers ends early");
      }
      at += count;
    }
  }

  private static FileChannel open() throws IOException {
    Path path = Files.createTempFile("tidewater-body-", ".tmp");
    try {
      return FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    } catch (IOException e) {
      Files.deleteIfExists(path);
      throw e;
    }
  }
}
