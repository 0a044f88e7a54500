package io.tidewater.protocol;

import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.wire.Extension;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A job as a producer submits it. It falls due at the later of {@code delayMillis} after its
 * arrival and {@code dueAtMillis}; zero leaves either out.
 *
 * @param plainBytes as in {@link Job}
 * @param expiresInMillis as in {@link Job}, or 0 to leave that to the policy
 * @param runsAgain if an unfinished job has its ID, that one takes its payload, and runs once more
 *     if it has started
 * @param sqs only for a job that SQS sends
 * @param awaits makes it the final job of a batch
 * @param maxDelayMillis with {@code runsAgain}: it falls due no later than so long after the first
 *     of its ID's payloads that has not run
 */
public record NewJob(
    String id,
    String queue,
    String type,
    long delayMillis,
    long dueAtMillis,
    Map<String, String> headers,
    byte[] payload,
    int plainBytes,
    long expiresInMillis,
    boolean runsAgain,
    @Extension(value = 741, advisory = true) @Nullable Standing standing,
    @Extension(1601) @Nullable SqsMessage sqs,
    @Extension(value = 5611, advisory = true) @Nullable Awaits awaits,
    @Extension(value = 5612, advisory = true) @Nullable Long maxDelayMillis) {
  public NewJob(
      String id,
      String queue,
      String type,
      long delayMillis,
      long dueAtMillis,
      Map<String, String> headers,
      byte[] payload,
      int plainBytes,
      long expiresInMillis,
      boolean runsAgain,
      @Nullable Standing standing) {
    this(
        id,
        queue,
        type,
        delayMillis,
        dueAtMillis,
        headers,
        payload,
        plainBytes,
        expiresInMillis,
        runsAgain,
        standing,
        null,
        null,
        null);
  }

  /** A job with no options. */
  public NewJob(
      String id,
      String queue,
      String type,
      long delayMillis,
      long dueAtMillis,
      Map<String, String> headers,
      byte[] payload,
      int plainBytes) {
    this(id, queue, type, delayMillis, dueAtMillis, headers, payload, plainBytes, 0, false, null);
  }

  /** A job with no options, whose payload is not compressed. */
  public NewJob(
      String id,
      String queue,
      String type,
      long delayMillis,
      long dueAtMillis,
      Map<String, String> headers,
      byte[] payload) {
    this(id, queue, type, delayMillis, dueAtMillis, headers, payload, 0);
  }

  public @Nullable String tenant() {
    return standing == null ? null : standing.tenant();
  }

  public Priority priority() {
    return standing == null ? Priority.NORMAL : standing.priority();
  }

  public NewJob withId(String newId) {
    return new NewJob(
        newId,
        queue,
        type,
        delayMillis,
        dueAtMillis,
        headers,
        payload,
        plainBytes,
        expiresInMillis,
        runsAgain,
        standing,
        sqs,
        awaits,
        maxDelayMillis);
  }

  public NewJob withOptions(long newExpiresInMillis, boolean newRunsAgain) {
    return new NewJob(
        id,
        queue,
        type,
        delayMillis,
        dueAtMillis,
        headers,
        payload,
        plainBytes,
        newExpiresInMillis,
        newRunsAgain,
        standing,
        sqs,
        awaits,
        maxDelayMillis);
  }

  public NewJob with(@Nullable Standing other) {
    return new NewJob(
        id,
        queue,
        type,
        delayMillis,
        dueAtMillis,
        headers,
        payload,
        plainBytes,
        expiresInMillis,
        runsAgain,
        other,
        sqs,
        awaits,
        maxDelayMillis);
  }

  public NewJob waiting(@Nullable Awaits newAwaits, @Nullable Long newMaxDelayMillis) {
    return new NewJob(
        id,
        queue,
        type,
        delayMillis,
        dueAtMillis,
        headers,
        payload,
        plainBytes,
        expiresInMillis,
        runsAgain,
        standing,
        sqs,
        newAwaits,
        newMaxDelayMillis);
  }

  public NewJob withContent(Map<String, String> newHeaders, byte[] newPayload, int newPlainBytes) {
    return new NewJob(
        id,
        queue,
        type,
        delayMillis,
        dueAtMillis,
        newHeaders,
        newPayload,
        newPlainBytes,
        expiresInMillis,
        runsAgain,
        standing,
        sqs,
        awaits,
        maxDelayMillis);
  }

  public NewJob sentAs(SqsMessage message, Map<String, String> newHeaders) {
    return new NewJob(
        id,
        queue,
        type,
        delayMillis,
        dueAtMillis,
        newHeaders,
        payload,
        plainBytes,
        expiresInMillis,
        runsAgain,
        standing,
        message,
        awaits,
        maxDelayMillis);
  }

  /** Of its payload and its headers. */
  public long contentBytes() {
    return payload.length + Limits.bytesOf(headers);
  }

  public NewJob withOptionsOf(NewJob other) {
    return withOptions(other.expiresInMillis, other.runsAgain)
        .with(other.standing)
        .waiting(other.awaits, other.maxDelayMillis);
  }
}
