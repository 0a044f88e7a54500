package io.tidewater.consensus;

import io.tidewater.platform.DiskFile;
import io.tidewater.protocol.wire.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Names the last batch that was synced. It is kept outside the data directory, and updated before
 * anything in the batch is acknowledged, so a directory that holds that batch was not rolled back.
 *
 * @param lineage stays the same for as long as each start finds such proof
 */
record BootProof(long lineage, long life, long end) {
  private static final int BYTES = 32;
  private static final int VERSION = 1;

  static @Nullable BootProof read(DiskFile file) throws IOException {
    ByteBuffer in = ByteBuffer.allocate(BYTES);
    file.read(0, in);
    if (in.hasRemaining()
        || in.getInt(0) != Checksums.ofRest(in, 0, BYTES)
        || in.getInt(4) != VERSION) {
      return null;
    }
    return new BootProof(in.getLong(8), in.getLong(16), in.getLong(24));
  }

  void write(DiskFile file) throws IOException {
    ByteBuffer out = ByteBuffer.allocate(BYTES);
    out.putInt(0).putInt(VERSION).putLong(lineage).putLong(life).putLong(end);
    out.putInt(0, Checksums.ofRest(out, 0, BYTES));
    try {
      file.write(0, out.flip());
    } catch (IOException e) {
      throw new IOException("cannot update the boot file: " + e.getMessage(), e);
    }
  }

  boolean names(BatchHeader batch) {
    return batch.life() == life && batch.end() == end;
  }
}
