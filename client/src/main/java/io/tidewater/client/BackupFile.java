package io.tidewater.client;

import io.netty.buffer.Unpooled;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LastStart;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.batch.BatchFacts;
import io.tidewater.protocol.wire.Checksums;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.Extension;
import io.tidewater.protocol.wire.MalformedException;
import io.tidewater.protocol.wire.Tag;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a backup. docs/internals/formats.md describes them, and later versions must go on
 * reading them.
 */
final class BackupFile {
  private static final byte[] MAGIC_1 = "Tidewater backup 1\n".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] MAGIC_2 = "Tidewater backup 2\n".getBytes(StandardCharsets.US_ASCII);
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** Release 0.3.0 put up to 4,096 records in a part, whatever their results' size. */
  private static final int PART_BYTES_MAX = 320 << 20;

  /** More than any part that is written now. */
  private static final int USUAL_PART_BYTES_MAX = 32 << 20;

  private static final Codec<Part> PARTS = Codec.of(Part.class);

  /** One {@link Start}, any number of {@link Jobs}, and an {@link End}. */
  sealed interface Part {}

  /** The random number tells two backups of one cluster apart. */
  @Tag(1)
  record Start(
      long clusterId,
      Map<TypeName, Policy> policies,
      Map<String, Limit> limits,
      Map<String, Schedule> schedules,
      @Extension(value = 1626, advisory = true) @Nullable Map<String, Long> usedQueues,
      @Extension(value = 4400, advisory = true) @Nullable Long random,
      @Extension(value = 4003, advisory = true) @Nullable Long lettersMarkedFromMillis,
      @Extension(value = 7203, advisory = true) @Nullable Reached reached)
      implements Part {
    /** Its letters that died before then may lack marks. Null if none does. */
    @Nullable Long unmarkedBeforeMillis() {
      // Release 0.3.0 wrote neither, and 0.4.0 named a used queue for any job of format 6.
      if (usedQueues == null && random == null) {
        return Long.MAX_VALUE;
      }
      return lettersMarkedFromMillis;
    }
  }

  /**
   * Where the cluster had got to, which no job need show. Backups have it from cluster format 8.
   *
   * @param orderSequenceBelow every job that had had an order key has a lower sequence
   */
  record Reached(long timeMillis, long orderSequenceBelow, List<LastStart> lastStarts) {}

  @Tag(2)
  record Jobs(List<Kept> jobs) implements Part {}

  @Tag(3)
  record End(long jobs) implements Part {}

  /** The state is stored by name, so that the wire's view of a job is free to change. */
  record Kept(
      Job job,
      String state,
      int attempts,
      long atMillis,
      String lastError,
      @Extension(123) @Nullable Long heldUntilMillis,
      @Extension(204) @Nullable Long expiresFromMillis,
      @Extension(263) @Nullable Boolean snoozed,
      @Extension(423) JobView.@Nullable Cause cause,
      @Extension(859) JobView.@Nullable End end,
      @Extension(value = 1306, advisory = true) JobView.@Nullable Sequel sequel,
      @Extension(value = 2114, advisory = true) @Nullable Long placeMillis,
      @Extension(5619) @Nullable BatchFacts facts) {
    static Kept of(JobView view) {
      return new Kept(
          view.job(),
          view.state().name(),
          view.attempts(),
          view.atMillis(),
          view.lastError(),
          view.heldUntilMillis(),
          view.expiresFromMillis(),
          view.snoozed(),
          view.cause(),
          view.end(),
          view.sequel(),
          view.placeMillis(),
          view.facts());
    }

    JobView toView() {
      JobKey key = new JobKey(JobKey.hashOf(job.id()), 0);
      // A version's number means nothing in another cluster, whose older nodes would act on it.
      Job plain = job.asVersion(null);
      return new JobView(
          key,
          plain,
          JobView.State.valueOf(state),
          attempts,
          atMillis,
          lastError,
          heldUntilMillis,
          expiresFromMillis,
          snoozed,
          cause,
          null,
          end,
          sequel,
          placeMillis,
          facts);
    }
  }

  private BackupFile() {}

  static void writeStart(OutputStream out, Start start) throws IOException {
    out.write(MAGIC_2);
    write(out, start);
  }

  static void write(OutputStream out, Part part) throws IOException {
    byte[] body = PARTS.encode(part);
    ByteBuffer frame =
        ByteBuffer.allocate(HEADER_BYTES + body.length).putInt(0).putInt(body.length).put(body);
    out.write(frame.putInt(0, Checksums.ofRest(frame, 0, frame.capacity())).array());
  }

  static Start readStart(InputStream in) throws IOException {
    byte[] magic = in.readNBytes(MAGIC_1.length);
    if ((Arrays.equals(magic, MAGIC_1) || Arrays.equals(magic, MAGIC_2))
        && read(in) instanceof Start start) {
      return start;
    }
    throw new IOException("this file is not a backup that this version can read");
  }

  static Part read(InputStream in) throws IOException {
    ByteBuffer header = ByteBuffer.wrap(in.readNBytes(HEADER_BYTES));
    int length = header.remaining() < HEADER_BYTES ? 0 : header.getInt(Integer.BYTES);
    if (length <= 0 || length > PART_BYTES_MAX) {
      throw damaged();
    }
    // A part is in memory twice, and a node needs most of its heap for other work.
    if (length > Math.max(USUAL_PART_BYTES_MAX, Runtime.getRuntime().maxMemory() / 8)) {
      throw new IOException(
          "the backup is damaged, or has a part that needs a heap of %d MB; give that to `tidewater restore`"
              .formatted(8L * length / 1_000_000 + 1));
    }
    ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + length).put(header);
    if (in.readNBytes(frame.array(), HEADER_BYTES, length) < length
        || frame.getInt(0) != Checksums.ofRest(frame, 0, frame.capacity())) {
      throw damaged();
    }
    try {
      return PARTS.read(Unpooled.wrappedBuffer(frame.array(), HEADER_BYTES, length));
    } catch (MalformedException e) {
      throw new IOException("the backup needs a newer version of Tidewater: " + e.getMessage(), e);
    }
  }

  private static IOException damaged() {
    return new IOException("the backup is damaged or cut short");
  }
}
