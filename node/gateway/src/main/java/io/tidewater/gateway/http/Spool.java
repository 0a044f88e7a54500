package io.tidewater.gateway.http;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A body in a private temporary file. That loses its name as it is opened, so a crash leaves none.
 */
final class Spool implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Spool.class);

  /** A channel copies through direct memory as large as each call, which its thread then keeps. */
  private static final int CALL_BYTES_MAX = 64 << 10;

  private final FileChannel file;

  Spool() throws IOException {
    Path path = Files.createTempFile("tidewater-body-", ".tmp");
    try {
      file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    } catch (IOException e) {
      Files.deleteIfExists(path);
      throw e;
    }
  }

  void append(byte[] bytes, int length) throws IOException {
    for (int done = 0; done < length; ) {
      done += file.write(ByteBuffer.wrap(bytes, done, Math.min(CALL_BYTES_MAX, length - done)));
    }
  }

  byte[] read(int length) throws IOException {
    byte[] bytes = new byte[length];
    for (int done = 0; done < length; ) {
      int count =
          file.read(ByteBuffer.wrap(bytes, done, Math.min(CALL_BYTES_MAX, length - done)), done);
      if (count < 0) {
        throw new EOFException("a body's temporary file ends early");
      }
      done += count;
    }
    return bytes;
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException e) {
      LOG.warn("Could not close a body's temporary file: {}", e.toString());
    }
  }
}
