package io.tidewater.client;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/** Payloads are compressed once, here, and stay so on every disk and link between two clients. */
final class Compression {
  private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();
  private static final int PAYLOAD_BYTES_MIN = 256;
  private static final int SCRATCH_BYTES_MAX = 32 << 10;

  /** It grows only as needed, since a virtual thread may enqueue just once. */
  private static final ThreadLocal<byte[]> SCRATCH = ThreadLocal.withInitial(() -> new byte[0]);

  private Compression() {}

  /** The job as it is, unless compressing saves an eighth. One that is too large stays so. */
  static NewJob compress(NewJob job) {
    int plainBytes = job.payload().length;
    if (job.plainBytes() != 0
        || plainBytes < PAYLOAD_BYTES_MIN
        || plainBytes > Limits.PAYLOAD_BYTES_MAX) {
      return job;
    }
    byte[] block = scratchOf(LZ4.fastCompressor().maxCompressedLength(plainBytes));
    int bytes = LZ4.fastCompressor().compress(job.payload(), block);
    return bytes > plainBytes - plainBytes / 8
        ? job
        : job.withContent(job.headers(), Arrays.copyOf(block, bytes), plainBytes);
  }

  /**
   * The job with its original payload.
   *
   * @throws JobFailure a permanent one, if its producer sent something else than it claimed
   */
  static Job expand(Job job) {
    if (job.plainBytes() == 0) {
      return job;
    }
    byte[] plain = new byte[job.plainBytes()];
    if (!decompresses(job.payload(), plain)) {
      throw JobFailure.permanent(
          "the payload is not the LZ4 block of "
              + plain.length
              + " bytes that its producer claimed");
    }
    return new Job(
        job.id(),
        job.queue(),
        job.type(),
        job.enqueuedAtMillis(),
        job.dueAtMillis(),
        job.headers(),
        plain,
        0,
        job.expiresInMillis(),
        job.version(),
        job.redrivenFromMillis(),
        job.lineage(),
        job.standing(),
        job.sequence(),
        job.ownerMillis(),
        job.batch());
  }

  /** A payload that does not expand is shown as it is stored, so that its job can be looked at. */
  static JobView expand(JobView view) {
    try {
      return view.withJob(expand(view.job()));
    } catch (JobFailure e) {
      return view;
    }
  }

  private static byte[] scratchOf(int bytes) {
    byte[] scratch = SCRATCH.get();
    if (scratch.length < bytes) {
      scratch = new byte[bytes];
      if (bytes <= SCRATCH_BYTES_MAX) {
        SCRATCH.set(scratch);
      }
    }
    return scratch;
  }

  private static boolean decompresses(byte[] block, byte[] plain) {
    try {
      return block.length > 0 && LZ4.safeDecompressor().decompress(block, plain) == plain.length;
    } catch (LZ4Exception e) {
      return false;
    }
  }
}
