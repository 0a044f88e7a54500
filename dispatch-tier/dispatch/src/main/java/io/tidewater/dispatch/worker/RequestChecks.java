package io.tidewater.dispatch.worker;

import io.tidewater.protocol.Limits;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The limits on what a worker may ask. Each check returns what is wrong, or null. */
final class RequestChecks {
  private static final int SLOTS_MAX = 100_000;
  private static final long WAIT_MILLIS_MAX = 3_600_000L;

  private RequestChecks() {}

  static @Nullable String check(WorkerRequest.Subscribe request) {
    return first(
        Limits.checkName("queue", request.queue()),
        request.tag() == null ? null : request.tag().check(),
        Limits.checkRange("slots", request.slots(), 0, SLOTS_MAX),
        Limits.checkRange("lease_ms", request.leaseMillis(), 0, Limits.LEASE_MILLIS_MAX),
        Limits.checkRange("the number of busy leases", request.busy().size(), 0, SLOTS_MAX),
        request.busyTypes() == null ? null : checkTypes(request.busyTypes().values()),
        request.foreign() == null ? null : check(request.foreign()));
  }

  private static @Nullable String check(WorkerRequest.LongJobs jobs) {
    long count = jobs.byType().values().stream().mapToLong(each -> Math.abs((long) each)).sum();
    return first(
        checkTypes(jobs.byType().keySet()),
        Limits.checkRange("the number of long jobs", count, 0, SLOTS_MAX),
        Limits.checkRange("the slots that long jobs fill", jobs.slotsFilled(), 0, count));
  }

  static @Nullable String check(WorkerRequest.Poll request) {
    return first(
        Limits.checkName("queue", request.queue()),
        request.tag() == null ? null : request.tag().check(),
        Limits.checkRange("max", request.max(), 1, SLOTS_MAX),
        Limits.checkRange("wait_ms", request.waitMillis(), 0, WAIT_MILLIS_MAX),
        Limits.checkRange("lease_ms", request.leaseMillis(), 0, Limits.LEASE_MILLIS_MAX));
  }

  static @Nullable String check(WorkerRequest.Report request) {
    for (Outcome outcome : request.outcomes()) {
      String problem = Limits.check(outcome);
      if (problem != null) {
        return problem;
      }
    }
    return null;
  }

  static @Nullable String checkTypes(Collection<String> types) {
    for (String type : types) {
      String problem = Limits.checkName("type", type);
      if (problem != null) {
        return problem;
      }
    }
    return null;
  }

  private static @Nullable String first(@Nullable String... problems) {
    for (String problem : problems) {
      if (problem != null) {
        return problem;
      }
    }
    return null;
  }

  /** Tells the worker of the problem, if there is one. */
  static boolean rejects(Link link, long requestId, @Nullable String problem) {
    if (problem != null) {
      link.send(new Refusal.Rejected(requestId, "invalid", problem));
    }
    return problem != null;
  }
}
