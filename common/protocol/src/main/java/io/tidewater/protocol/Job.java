package io.tidewater.protocol;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.tidewater.protocol.batch.Batch;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.wire.Extension;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A saved job, which never changes. {@code dueAtMillis} is when it first fell or falls due.
 *
 * @param plainBytes 0, or the size that the payload had before a client made it one LZ4 block. Only
 *     clients act on it
 * @param expiresInMillis it dies if it has not started so long after it fell due; null leaves that
 *     to the policy
 * @param version null, or this took the place of the job's first payload, and has this number
 * @param redrivenFromMillis when its payload was first enqueued, if it has been redriven since
 * @param lineage marks a stand-in. Earlier releases also gave one to some jobs
 * @param sequence only for a job with an {@linkplain OrderedId order key}. It rises with each job
 *     of that key, and is below 2^53
 * @param ownerMillis only in a later payload that 0.4.0 stored. It is read, and never used
 * @param batch set for a final job
 */
public record Job(
    String id,
    String queue,
    String type,
    long enqueuedAtMillis,
    long dueAtMillis,
    Map<String, String> headers,
    byte[] payload,
    int plainBytes,
    @Extension(86) @Nullable Long expiresInMillis,
    @Extension(87) @Nullable Long version,
    @Extension(value = 315, advisory = true) @Nullable Long redrivenFromMillis,
    @Extension(value = 570, advisory = true) @Nullable Lineage lineage,
    @Extension(value = 740, advisory = true) @Nullable Standing standing,
    @Extension(value = 700, advisory = true) @Nullable Long sequence,
    @Extension(value = 2470, advisory = true) @Nullable Long ownerMillis,
    @Extension(5610) @Nullable Batch batch) {
  /** What a tenant's objects and its line at a dispatcher take, counted as characters. */
  private static final int TENANT_CHARS = 96;

  /** A job that is no final one. */
  public Job(
      String id,
      String queue,
      String type,
      long enqueuedAtMillis,
      long dueAtMillis,
      Map<String, String> headers,
      byte[] payload,
      int plainBytes,
      @Nullable Long expiresInMillis,
      @Nullable Long version,
      @Nullable Long redrivenFromMillis,
      @Nullable Lineage lineage,
      @Nullable Standing standing,
      @Nullable Long sequence,
      @Nullable Long ownerMillis) {
    this(
        id,
        queue,
        type,
        enqueuedAtMillis,
        dueAtMillis,
        headers,
        payload,
        plainBytes,
        expiresInMillis,
        version,
        redrivenFromMillis,
        lineage,
        standing,
        sequence,
        ownerMillis,
        null);
  }

  /** A job with no options. */
  public Job(
      String id,
      String queue,
      String type,
      long enqueuedAtMillis,
      long dueAtMillis,
      Map<String, String> headers,
      byte[] payload,
      int plainBytes) {
    this(
        id,
        queue,
        type,
        enqueuedAtMillis,
        dueAtMillis,
        headers,
        payload,
        plainBytes,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  /** A job whose payload is not compressed. */
  public Job(
      String id,
      String queue,
      String type,
      long enqueuedAtMillis,
      long dueAtMillis,
      Map<String, String> headers,
      byte[] payload) {
    this(id, queue, type, enqueuedAtMillis, dueAtMillis, headers, payload, 0);
  }

  /** A job as it is saved. */
  public static Job of(NewJob job, long enqueuedAtMillis, long dueAtMillis) {
    return new Job(
        job.id(),
        job.queue(),
        job.type(),
        enqueuedAtMillis,
        dueAtMillis,
        job.headers(),
        job.payload(),
        job.plainBytes(),
        job.expiresInMillis() == 0 ? null : job.expiresInMillis(),
        null,
        null,
        null,
        job.standing(),
        null,
        null);
  }

  public @Nullable String tenant() {
    return standing == null ? null : standing.tenant();
  }

  public Priority priority() {
    return standing == null ? Priority.NORMAL : standing.priority();
  }

  public TypeName lane() {
    return new TypeName(queue, type).at(priority());
  }

  public Job asVersion(@Nullable Long number) {
    return new Job(
        id,
        queue,
        type,
        enqueuedAtMillis,
        dueAtMillis,
        headers,
        payload,
        plainBytes,
        expiresInMillis,
        number,
        redrivenFromMillis,
        lineage,
        standing,
        sequence,
        ownerMillis,
        batch);
  }

  public Job redrivenFrom(@Nullable Long millis) {
    return new Job(
        id,
        queue,
        type,
        enqueuedAtMillis,
        dueAtMillis,
        headers,
        payload,
        plainBytes,
        expiresInMillis,
        version,
        millis,
        lineage,
        standing,
        sequence,
        ownerMillis,
        batch);
  }

  public Job with(@Nullable Lineage other) {
    return new Job(
        id,
        queue,
        type,
        enqueuedAtMillis,
        dueAtMillis,
        headers,
        payload,
        plainBytes,
        expiresInMillis,
        version,
        redrivenFromMillis,
        other,
        standing,
        sequence,
        ownerMillis,
        batch);
  }

  public Job withBatch(@Nullable Batch other) {
    return new Job(
        id,
        queue,
        type,
        enqueuedAtMillis,
        dueAtMillis,
        headers,
        payload,
        plainBytes,
        expiresInMillis,
        version,
        redrivenFromMillis,
        lineage,
        standing,
        sequence,
        ownerMillis,
        other);
  }

  /** Null unless it is a final job. */
  public @Nullable BatchHandle handle() {
    return batch == null ? null : batch.handle(queue, JobKey.hashOf(id));
  }

  public Job withSequence(long number) {
    return new Job(
        id,
        queue,
        type,
        enqueuedAtMillis,
        dueAtMillis,
        headers,
        payload,
        plainBytes,
        expiresInMillis,
        version,
        redrivenFromMillis,
        lineage,
        standing,
        number,
        ownerMillis,
        batch);
  }

  /**
   * Tells a payload from all others with its ID, through any redrives and restores. Earlier
   * releases stored it, so the way in which it is computed must never change.
   */
  public long identity() {
    HashStream64 hash = Hashing.xxh3_64().hashStream().putLong(originMillis()).putString(type);
    new TreeMap<>(headers).forEach((name, value) -> hash.putString(name).putString(value));
    return hash.putByteArray(payload).getAsLong();
  }

  /** When its payload was first enqueued. */
  public long originMillis() {
    return redrivenFromMillis != null ? redrivenFromMillis : enqueuedAtMillis;
  }

  /** The same job, enqueued again. */
  public Job enqueuedAt(long nowMillis, long dueMillis) {
    return new Job(
        id,
        queue,
        type,
        nowMillis,
        dueMillis,
        headers,
        payload,
        plainBytes,
        expiresInMillis,
        null,
        null,
        lineage,
        standing,
        sequence,
        null,
        batch);
  }

  /** What the job counts for against credit and memory bounds, bookkeeping included. */
  public int weightBytes() {
    int chars = id.length() + queue.length() + type.length();
    String tenant = tenant();
    chars += tenant == null ? 0 : TENANT_CHARS + tenant.length();
    for (Map.Entry<String, String> header : headers.entrySet()) {
      chars += 64 + header.getKey().length() + header.getValue().length();
    }
    return (batch == null ? 256 : 384) + 2 * chars + payload.length;
  }
}
