package io.tidewater.gateway.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidewater.client.Leases;
import io.tidewater.client.core.Completed;
import io.tidewater.gateway.cluster.Batches;
import io.tidewater.gateway.cluster.Failures;
import io.tidewater.gateway.cluster.Tracing;
import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.json.JobForms;
import io.tidewater.gateway.json.JobReader;
import io.tidewater.gateway.json.JsonInput;
import io.tidewater.gateway.json.JsonObject;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes workers' outcomes. */
final class OutcomesApi {
  /** How long a job waits for room for its follow-ups, if its worker leaves that to the node. */
  private static final long NO_ROOM_SNOOZE_MILLIS = 10_000;

  /**
   * An outcome, or else why the item is not one. Where it has both, the problem is its follow-ups'.
   *
   * @param settlesIfRefused whether a refusal of the follow-ups is to end the lease
   */
  private record Item(
      @Nullable Outcome outcome, List<NewJob> followUps, boolean settlesIfRefused, String problem) {
    Item(@Nullable Outcome outcome, String problem) {
      this(outcome, List.of(), false, problem);
    }
  }

  private record Result(String status, @Nullable HttpError error, @Nullable Completed made) {
    boolean isUnknown() {
      return status.equals("unknown");
    }
  }

  private OutcomesApi() {}

  static CompletableFuture<Response> report(Call call) {
    var jobs = new JobReader(JobReader.DEFAULT_QUEUE, null, Tracing.headersOf(call.request()));
    List<Item> items = BatchForms.read(call.request(), "outcomes", in -> read(in, jobs));
    return Batches.<Item, Result>apply(
            items,
            item ->
                item.outcome() == null
                    ? new Result("invalid", HttpError.invalid(item.problem()), null)
                    : null,
            valid -> send(call.cluster().leases(), valid))
        .thenApply(
            results -> BatchForms.reply("outcomes", results, OutcomesApi::formOf, Result::error));
  }

  /** Completions with follow-ups go straight to their shards, and the others together. */
  private static CompletableFuture<List<Result>> send(Leases leases, List<Item> items) {
    List<Item> chained = items.stream().filter(item -> !item.followUps().isEmpty()).toList();
    if (chained.isEmpty()) {
      return leases
          .reportWithPromptExtensions(Batches.map(items, item -> requireNonNull(item.outcome())))
          .thenApply(statuses -> Batches.map(statuses, status -> resultOf(status, null)));
    }
    // They apply in order as far as one lease goes, since those are decided in different places.
    Set<LeaseToken> leased = new HashSet<>();
    int count = 0;
    while (count < items.size() && leased.add(requireNonNull(items.get(count).outcome()).lease())) {
      count++;
    }
    List<Item> rest = items.subList(count, items.size());
    CompletableFuture<List<Result>> first = sendSideBySide(leases, items.subList(0, count));
    return rest.isEmpty()
        ? first
        : first.thenCompose(done ->
            send(leases, rest)
                .thenApply(later -> Stream.concat(done.stream(), later.stream()).toList()));
  }

  private static CompletableFuture<List<Result>> sendSideBySide(Leases leases, List<Item> items) {
    List<Item> plain = items.stream().filter(item -> item.followUps().isEmpty()).toList();
    CompletableFuture<List<Result>> ofPlain =
        plain.isEmpty() ? CompletableFuture.completedFuture(List.of()) : send(leases, plain);
    List<CompletableFuture<Result>> results = new ArrayList<>();
    int plainSoFar = 0;
    for (Item item : items) {
      if (item.followUps().isEmpty()) {
        int place = plainSoFar++;
        results.add(ofPlain.thenApply(all -> all.get(place)).exceptionally(OutcomesApi::resultOf));
      } else {
        results.add(completeWithFollowUps(leases, item));
      }
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> Batches.map(results, CompletableFuture::join));
  }

  private static CompletableFuture<Result> completeWithFollowUps(Leases leases, Item item) {
    Outcome completion = requireNonNull(item.outcome());
    CompletableFuture<Completed> made =
        item.problem().isEmpty()
            ? leases.complete(completion, item.followUps())
            : CompletableFuture.failedFuture(HttpError.invalid(item.problem()));
    return made.thenApply(done -> resultOf(done.status(), done))
        .exceptionally(OutcomesApi::resultOf)
        .thenCompose(result ->
            item.settlesIfRefused() && result.error() != null && !result.isUnknown()
                ? settle(leases, completion.lease(), result)
                : CompletableFuture.completedFuture(result));
  }

  /** The worker is told of the refusal only once the lease has ended, and else sends it again. */
  private static CompletableFuture<Result> settle(Leases leases, LeaseToken lease, Result refusal) {
    String reason = requireNonNull(refusal.error()).message();
    Outcome instead =
        refusal.status().equals("quota_exhausted")
            ? new Outcome(lease, Action.RELEASE, "", NO_ROOM_SNOOZE_MILLIS)
            : new Outcome(lease, Action.FAIL, reason, Outcome.BY_POLICY);
    return send(leases, List.of(new Item(instead, "")))
        .thenApply(results -> results.getFirst().isUnknown() ? results.getFirst() : refusal)
        .exceptionally(OutcomesApi::resultOf);
  }

  private static Result resultOf(Outcome.Status status, @Nullable Completed made) {
    HttpError error = Failures.of(status);
    return new Result(error == null ? JobForms.wordFor(status) : "unknown", error, made);
  }

  private static Result resultOf(Throwable failure) {
    HttpError error = Failures.explain(failure);
    String status =
        switch (error.status()) {
          case 507 -> "quota_exhausted";
          case 400, 401, 403 -> "invalid";
          default -> "unknown";
        };
    return new Result(status, error, null);
  }

  private static JsonObject formOf(Result result) {
    return out -> {
      out.writeStringProperty("status", result.status());
      if (result.error() != null) {
        out.writeStringProperty("message", result.error().message());
        if (result.status().equals("invalid") && !result.error().code().equals("invalid")) {
          out.writeStringProperty("code", result.error().code());
        }
      }
      Completed made = result.made();
      if (made != null && !made.enqueued().isEmpty()) {
        out.writeArrayPropertyStart("enqueued");
        made.enqueued().forEach(out::writeString);
        out.writeEndArray();
        if (made.batches().stream().anyMatch(handle -> !handle.isEmpty())) {
          out.writeArrayPropertyStart("batches");
          made.batches().forEach(handle -> out.writeString(handle.isEmpty() ? null : handle));
          out.writeEndArray();
        }
      }
    };
  }

  /** What is wrong with a completion's follow-ups, or null. */
  private static @Nullable String problemOf(List<JobReader.Item> followUps) {
    for (int i = 0; i < followUps.size(); i++) {
      if (followUps.get(i).problem() != null) {
        return "enqueue[" + i + "]: " + followUps.get(i).problem();
      }
    }
    return Limits.checkFollowUps(Batches.map(followUps, JobReader.Item::job));
  }

  private static Item read(JsonInput in, JobReader jobs) {
    String lease = null;
    String action = "";
    String error = "";
    long retryMillis = Outcome.BY_POLICY;
    long leaseMillis = Outcome.BY_POLICY;
    boolean permanent = false;
    boolean settlesIfRefused = false;
    byte[] result = null;
    String badResult = null;
    Boolean precedesStart = null;
    List<JobReader.Item> followUps = List.of();
    for (String field = in.firstField(); field != null; field = in.nextField()) {
      switch (field) {
        case "lease" -> lease = in.string();
        case "action" -> action = in.string();
        case "error" -> error = in.string();
        case "retry_in_ms" -> retryMillis = in.integer(0, Limits.DELAY_MILLIS_MAX);
        case "lease_ms" -> leaseMillis = in.integer(1, Limits.DELAY_MILLIS_MAX);
        case "enqueue" -> followUps = in.list(BatchForms.ITEMS_MAX, jobs::read);
        case "settle_if_refused" -> settlesIfRefused = in.bool();
        case "permanent" -> permanent = in.bool();
        case "precedes_start" -> precedesStart = in.bool() ? true : null;
        case "result", "result_base64" -> {
          boolean text = field.equals("result");
          if (in.isOverlongString()) {
            badResult = "result must be at most " + Limits.RESULT_BYTES_MAX + " bytes";
          } else {
            badResult =
                result == null ? badResult : "result and result_base64 must not both be given";
            result = text ? in.utf8() : JobReader.decodeBase64(in.string());
            if (result == null) {
              badResult =
                  text
                      ? "result must be valid Unicode; use result_base64 for other bytes"
                      : "result_base64 must be Base64";
            }
          }
        }
        default -> throw in.unknownField();
      }
    }
    if (lease == null) {
      return new Item(null, "lease is required");
    }
    if (badResult != null) {
      return new Item(null, badResult);
    }
    if (!followUps.isEmpty() && !action.equals("complete")) {
      return new Item(null, "enqueue goes only with complete");
    }
    String badFollowUps = followUps.isEmpty() ? "" : requireNonNullElse(problemOf(followUps), "");
    boolean fails = action.equals("fail");
    if (retryMillis != Outcome.BY_POLICY && (permanent || !(fails || action.equals("release")))) {
      return new Item(
          null, "retry_in_ms goes only with release, or with a fail that is not permanent");
    }
    if (leaseMillis != Outcome.BY_POLICY && !action.equals("extend")) {
      return new Item(null, "lease_ms goes only with extend");
    }
    if (precedesStart != null && !action.equals("extend") && !action.equals("release")) {
      return new Item(null, "precedes_start goes only with extend or release");
    }
    if (!fails && (permanent || !error.isEmpty())) {
      return new Item(null, (permanent ? "permanent" : "error") + " goes only with fail");
    }
    try {
      LeaseToken token = LeaseToken.parse(lease);
      Outcome outcome =
          switch (action) {
            case "complete" -> Outcome.of(token, Action.COMPLETE);
            case "fail" ->
                new Outcome(
                    token, permanent ? Action.FAIL_PERMANENTLY : Action.FAIL, error, retryMillis);
            case "extend" -> new Outcome(token, Action.EXTEND, "", leaseMillis, precedesStart);
            case "release" -> new Outcome(token, Action.RELEASE, "", retryMillis, precedesStart);
            default -> null;
          };
      outcome = outcome == null ? null : outcome.withResult(result);
      String problem =
          outcome == null
              ? "action must be complete, fail, extend or release"
              : Limits.check(outcome);
      return problem == null
          ? new Item(
              outcome, Batches.map(followUps, JobReader.Item::job), settlesIfRefused, badFollowUps)
          : new Item(null, problem);
    } catch (IllegalArgumentException e) {
      return new Item(null, String.valueOf(e.getMessage()));
    }
  }
}
