package io.tidewater.gateway.sqs;

import io.tidewater.gateway.cluster.Batches;
import io.tidewater.gateway.cluster.Failures;
import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.sqs.SqsReplies.Done;
import io.tidewater.gateway.sqs.SqsReplies.Failed;
import io.tidewater.gateway.sqs.SqsReplies.Result;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** DeleteMessage and ChangeMessageVisibility, single and batched. */
final class Settling {
  private static final Result DONE = new Done(SqsReplies.EMPTY);

  private Settling() {}

  /**
   * As in SQS, deleting with an old receipt handle succeeds. Another cluster's handle is stale too,
   * but its message may well be here, as after a promotion or a restore.
   */
  static CompletableFuture<List<Result>> delete(SqsCall call, List<SqsInput> entries) {
    return call.cluster()
        .admin()
        .cachedTopology()
        .thenCompose(
            topology -> report(call, entries, entry -> deletionOf(entry, topology.map()), DONE));
  }

  private static Outcome deletionOf(SqsInput entry, ClusterMap map) {
    LeaseToken lease = leaseOf(entry);
    if (lease.isForeignTo(map)) {
      throw invalidHandle();
    }
    return Outcome.of(lease, Action.COMPLETE);
  }

  static CompletableFuture<List<Result>> changeVisibility(SqsCall call, List<SqsInput> entries) {
    return report(
        call,
        entries,
        Settling::visibilityChangeOf,
        new Failed(
            SqsError.prefixed(
                "MessageNotInflight", "the message is not in flight under this receipt handle")));
  }

  /** Zero is a failure and not a release, since frameworks count their tries by receives. */
  private static Outcome visibilityChangeOf(SqsInput entry) {
    if (!entry.has("VisibilityTimeout")) {
      throw SqsError.missing("VisibilityTimeout");
    }
    long seconds = entry.number("VisibilityTimeout", 0, QueueSettings.VISIBILITY_SECONDS_MAX, 0);
    return seconds == 0
        ? new Outcome(leaseOf(entry), Action.FAIL, "its visibility timeout was set to 0", 0)
        : new Outcome(leaseOf(entry), Action.EXTEND, "", seconds * 1000);
  }

  private static CompletableFuture<List<Result>> report(
      SqsCall call, List<SqsInput> entries, Function<SqsInput, Outcome> outcomeOf, Result ifStale) {
    return SqsCall.forEach(
        entries,
        outcomeOf,
        outcomes ->
            call.cluster()
                .report(outcomes)
                .thenApply(statuses -> Batches.map(statuses, status -> resultOf(status, ifStale))));
  }

  private static Result resultOf(Outcome.Status status, Result ifStale) {
    HttpError failure = Failures.of(status);
    if (failure != null) {
      return new Failed(SqsError.of(failure));
    }
    return status == Outcome.Status.STALE ? ifStale : DONE;
  }

  private static LeaseToken leaseOf(SqsInput entry) {
    try {
      return LeaseToken.parse(entry.required("ReceiptHandle"));
    } catch (IllegalArgumentException e) {
      throw invalidHandle();
    }
  }

  private static SqsError invalidHandle() {
    return SqsError.of(
        404, "ReceiptHandleIsInvalid", "ReceiptHandle is not one that this cluster issued");
  }
}
