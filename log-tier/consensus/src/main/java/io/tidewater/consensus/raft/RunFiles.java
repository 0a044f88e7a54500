package io.tidewater.consensus.raft;

import io.tidewater.consensus.Run;
import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFile;
import io.tidewater.protocol.wire.Checksums;
import io.tidewater.protocol.wire.Codec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Two copies of the latest runs that a node knows. They are overwritten in place, which a full disk
 * allows, and one after the other, so that a power cut tears only one.
 */
final class RunFiles {
  private static final Logger LOG = LoggerFactory.getLogger(RunFiles.class);
  private static final String FOLDER = "runs";
  private static final List<String> COPIES = List.of("a", "b");
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int BLOCK_BYTES = 4096;
  private static final Codec<Saved> CODEC = Codec.of(Saved.class);

  record Saved(List<Run> runs) {}

  private RunFiles() {}

  /** What either copy has. Peers make up for damage, as the node recovers before it takes part. */
  static List<Run> read(Disk disk) throws IOException {
    List<Run> runs = new ArrayList<>();
    for (String copy : disk.list(FOLDER)) {
      try (DiskFile file = disk.open(FOLDER + "/" + copy)) {
        ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(file.size()));
        file.read(0, bytes);
        if (bytes.capacity() >= HEADER_BYTES && bytes.getInt(0) == checksum(bytes)) {
          byte[] body = new byte[bytes.getInt(Integer.BYTES)];
          bytes.get(HEADER_BYTES, body);
          runs.addAll(CODEC.decode(body).runs());
        }
      } catch (IOException e) {
        LOG.warn("Cannot read {}/{}, and will write it anew: {}", FOLDER, copy, e.getMessage());
        disk.delete(FOLDER + "/" + copy);
      }
    }
    return runs;
  }

  static void write(Disk disk, List<Run> runs) throws IOException {
    byte[] body = CODEC.encode(new Saved(runs));
    int needed = Math.ceilDiv(HEADER_BYTES + body.length, BLOCK_BYTES) * BLOCK_BYTES;
    for (String copy : COPIES) {
      try (DiskFile file = disk.open(FOLDER + "/" + copy)) {
        int size = Math.toIntExact(file.size());
        ByteBuffer bytes = ByteBuffer.allocate(Math.max(size, needed));
        bytes.putInt(0).putInt(body.length).put(body).putInt(0, checksum(bytes)).clear();
        if (size == 0) {
          disk.syncFolder(FOLDER);
        }
        file.write(0, bytes);
        file.sync();
      }
    }
  }

  private static int checksum(ByteBuffer bytes) {
    return Checksums.ofRest(bytes, 0, bytes.capacity());
  }
}
