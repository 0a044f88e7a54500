package io.tidewater.gateway.api;

import static java.util.Objects.requireNonNull;

import io.tidewater.gateway.cluster.Batches;
import io.tidewater.gateway.cluster.Failures;
import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.json.JobForms;
import io.tidewater.gateway.json.JobReader;
import io.tidewater.gateway.json.JsonInput;
import io.tidewater.gateway.json.JsonObject;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes workers' outcomes. */
final class OutcomesApi {
  /** An outcome, or else why the item is not one. */
  private record Item(@Nullable Outcome outcome, String problem) {}

  private record Result(String status, @Nullable HttpError error) {}

  private OutcomesApi() {}

  static CompletableFuture<Response> report(Call call) {
    List<Item> items = BatchForms.read(call.request(), "outcomes", OutcomesApi::read);
    return Batches.<Item, Result>apply(
            items,
            item ->
                item.outcome() == null
                    ? new Result("invalid", HttpError.invalid(item.problem()))
                    : null,
            valid ->
                call.cluster()
                    .leases()
                    .reportWithPromptExtensions(
                        Batches.map(valid, item -> requireNonNull(item.outcome())))
                    .thenApply(statuses -> Batches.map(statuses, OutcomesApi::resultOf)))
        .thenApply(
            results -> BatchForms.reply("outcomes", results, OutcomesApi::formOf, Result::error));
  }

  private static Result resultOf(Outcome.Status status) {
    HttpError error = Failures.of(status);
    return new Result(error == null ? JobForms.wordFor(status) : "unknown", error);
  }

  private static JsonObject formOf(Result result) {
    return out -> {
      out.writeStringProperty("status", result.status());
      if (result.error() != null) {
        out.writeStringProperty("message", result.error().message());
      }
    };
  }

  private static Item read(JsonInput in) {
    String lease = null;
    String action = "";
    String error = "";
    long retryMillis = Outcome.BY_POLICY;
    long leaseMillis = Outcome.BY_POLICY;
    boolean permanent = false;
    byte[] result = null;
    String badResult = null;
    Boolean precedesStart = null;
    for (String field = in.firstField(); field != null; field = in.nextField()) {
      switch (field) {
        case "lease" -> lease = in.string();
        case "action" -> action = in.string();
        case "error" -> error = in.string();
        case "retry_in_ms" -> retryMillis = in.integer(0, Limits.DELAY_MILLIS_MAX);
        case "lease_ms" -> leaseMillis = in.integer(1, Limits.DELAY_MILLIS_MAX);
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
      return problem == null ? new Item(outcome, "") : new Item(null, problem);
    } catch (IllegalArgumentException e) {
      return new Item(null, String.valueOf(e.getMessage()));
    }
  }
}
