package io.tidewater.protocol.message;

import com.dynatrace.hash4j.hashing.Hashing;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.WorkerTag;
import io.tidewater.protocol.wire.Extension;
import io.tidewater.protocol.wire.Tag;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a worker sends to a dispatcher. Empty {@code types} means all, and a {@code leaseMillis} of
 * 0 means the policy's. Leases outlive the connection.
 */
public sealed interface WorkerRequest extends Message {
  /**
   * Asks for a stream of {@link WorkerReply.Deliveries}, with at most {@code slots} leases open at
   * once. An outcome other than {@code EXTEND} frees its slot on arrival. Sending it again changes
   * the slots; zero ends the subscription, which an empty delivery then confirms.
   *
   * @param busy leases from an earlier connection that still occupy slots
   * @param hasOtherSources the process runs other dispatchers' jobs too, and any may crash it
   * @param busyTypes by lease ID, the types of those in {@code busy} that have run for a second
   * @param foreign replaces what was said before, and null means none
   * @param isCountedElsewhere the worker divides its slots, and another dispatcher reports it
   */
  @Tag(30)
  record Subscribe(
      long subscription,
      String queue,
      List<String> types,
      int slots,
      long leaseMillis,
      List<LeaseToken> busy,
      @Nullable WorkerTag tag,
      @Extension(value = 153, advisory = true) @Nullable Boolean hasOtherSources,
      @Extension(value = 240, advisory = true) @Nullable Map<Long, String> busyTypes,
      @Extension(value = 241, advisory = true) @Nullable LongJobs foreign,
      @Extension(value = 5452, advisory = true) @Nullable Boolean isCountedElsewhere)
      implements WorkerRequest {
    public Subscribe(
        long subscription,
        String queue,
        List<String> types,
        int slots,
        long leaseMillis,
        List<LeaseToken> busy,
        @Nullable WorkerTag tag,
        @Nullable Boolean hasOtherSources,
        @Nullable Map<Long, String> busyTypes,
        @Nullable LongJobs foreign) {
      this(
          subscription,
          queue,
          types,
          slots,
          leaseMillis,
          busy,
          tag,
          hasOtherSources,
          busyTypes,
          foreign,
          null);
    }

    public Subscribe(
        long subscription,
        String queue,
        List<String> types,
        int slots,
        long leaseMillis,
        List<LeaseToken> busy,
        @Nullable WorkerTag tag,
        @Nullable Boolean hasOtherSources) {
      this(
          subscription,
          queue,
          types,
          slots,
          leaseMillis,
          busy,
          tag,
          hasOtherSources,
          null,
          null,
          null);
    }

    public Subscribe(
        long subscription,
        String queue,
        List<String> types,
        int slots,
        long leaseMillis,
        List<LeaseToken> busy,
        @Nullable WorkerTag tag) {
      this(subscription, queue, types, slots, leaseMillis, busy, tag, null);
    }

    public Subscribe(
        long subscription,
        String queue,
        List<String> types,
        int slots,
        long leaseMillis,
        List<LeaseToken> busy) {
      this(subscription, queue, types, slots, leaseMillis, busy, null);
    }

    public Subscribe withBusy(List<LeaseToken> leases) {
      return new Subscribe(
          subscription,
          queue,
          types,
          slots,
          leaseMillis,
          leases,
          tag,
          hasOtherSources,
          busyTypes,
          foreign,
          isCountedElsewhere);
    }
  }

  /**
   * Other dispatchers' jobs that have run at a worker for a second or more.
   *
   * @param slotsFilled how many of the subscription's slots they take; the rest are beside those
   */
  record LongJobs(Map<String, Integer> byType, int slotsFilled) {
    public static final LongJobs NONE = new LongJobs(Map.of(), 0);
  }

  /**
   * Says that a subscription or poll has gone with its connection, and that no job of it has
   * arrived after the one with {@code lastLeaseId}, or none at all for 0. It has no reply.
   *
   * @param number must be drawn from a range so wide that no other client has it too
   */
  @Tag(38)
  record Lost(long number, String queue, long lastLeaseId) implements WorkerRequest {}

  /**
   * Asks for one {@link WorkerReply.Deliveries}: when there is a job, or empty after the wait.
   *
   * @param visibilityTimeouts an expired lease costs an attempt even if the whole batch was lost,
   *     and each lease {@link LeaseToken#isVisibilityTimeout}
   * @param typesDigest if not 0, it stands for a list that an earlier poll of the queue gave, and
   *     {@code types} is ignored. A dispatcher that no longer has the list answers {@link
   *     #UNKNOWN_TYPES}
   */
  @Tag(31)
  record Poll(
      long requestId,
      String queue,
      List<String> types,
      int max,
      long waitMillis,
      long leaseMillis,
      boolean visibilityTimeouts,
      long typesDigest,
      @Nullable WorkerTag tag)
      implements WorkerRequest, Request {
    public static final String UNKNOWN_TYPES = "unknown_types";

    public Poll(
        long requestId,
        String queue,
        List<String> types,
        int max,
        long waitMillis,
        long leaseMillis,
        boolean visibilityTimeouts) {
      this(requestId, queue, types, max, waitMillis, leaseMillis, visibilityTimeouts, 0, null);
    }

    /** The same in any order, and never 0. */
    public static long digestOf(List<String> types) {
      return types.stream().mapToLong(Hashing.xxh3_64()::hashCharsToLong).sum() | 1;
    }

    public Poll(
        long requestId,
        String queue,
        List<String> types,
        int max,
        long waitMillis,
        long leaseMillis) {
      this(requestId, queue, types, max, waitMillis, leaseMillis, false);
    }
  }

  /** Ends a poll's wait now. */
  @Tag(32)
  record EndPoll(long poll) implements WorkerRequest {}

  /** Answered by {@link WorkerReply.Settled}, once every outcome is durable or decided. */
  @Tag(33)
  record Report(long requestId, List<Outcome> outcomes) implements WorkerRequest, Request {}

  /**
   * Answered by {@link WorkerReply.Listed}: the workers with the lowest IDs from {@code fromId} up.
   *
   * @param queue empty for all
   */
  @Tag(37)
  record ListWorkers(long requestId, String queue, long fromId, int limit)
      implements WorkerRequest, Request {}
}
