package io.tidewater.gateway.api;

import io.tidewater.gateway.cluster.Cluster;
import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.json.JobForms;
import io.tidewater.gateway.json.JobReader;
import io.tidewater.gateway.json.JsonInput;
import io.tidewater.gateway.json.JsonObject;
import io.tidewater.protocol.Closure;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Limits;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Long polls. */
final class LeasesApi {
  private static final int TYPES_MAX = 10_000;

  /** Asking for more, or for longer, is allowed and gets this much. */
  private static final int JOBS_MAX = 1_000;

  static final long WAIT_MILLIS_MAX = 300_000;

  private static final String QUEUES = "tidewater-queues";

  /** Short polls let a proxy tell a node that hangs from one that has no jobs. */
  private static final String WAIT_MAX = "tidewater-poll-max-ms";

  private static final String WAITED = "tidewater-waited";
  private static final String PARTIAL = "tidewater-partial";

  private LeasesApi() {}

  static CompletableFuture<Response> lease(Call call) {
    Integer queues = numberIn(call, QUEUES);
    long waitMillisMax =
        Math.min(
            WAIT_MILLIS_MAX,
            Objects.requireNonNullElse(numberIn(call, WAIT_MAX), Integer.MAX_VALUE));
    return call.cluster()
        .poll(call.request().json(in -> read(in, queues, waitMillisMax)), call.request())
        .thenCompose(leased -> {
          Response reply =
              reply(call.cluster(), leased.jobs(), call.request().replyRoomBytes())
                  .with(WAITED, Long.toString(leased.waitedMillis()));
          return leased.jobs().isEmpty()
              ? explain(call.cluster(), reply)
              : CompletableFuture.completedFuture(reply);
        });
  }

  private static @Nullable Integer numberIn(Call call, String header) {
    String said = call.request().header(header);
    if (said != null && !said.matches("[1-9][0-9]{0,8}")) {
      throw HttpError.invalid(header + " must be a positive number of at most 9 digits");
    }
    return said == null ? null : Integer.valueOf(said);
  }

  /** The jobs may be at another cluster, or at a shard that is only cut off from this node. */
  private static CompletableFuture<Response> explain(Cluster cluster, Response empty) {
    return cluster
        .admin()
        .cachedTopology()
        .handle((topology, failure) -> {
          if (failure != null) {
            return empty;
          }
          Closure closure = Closure.of(topology.map());
          if (closure == Closure.STANDBY || closure == Closure.REPLACED) {
            throw new HttpError(503, closure.code(), closure.reason());
          }
          return topology.lacksAShard() ? empty.with(PARTIAL, "true") : empty;
        });
  }

  private static Response reply(Cluster cluster, List<Delivery> leased, long roomBytes) {
    List<Delivery> jobs =
        leased.subList(0, JobForms.countThatFit(leased, Delivery::job, roomBytes));
    if (jobs.size() < leased.size()) {
      cluster.release(leased.subList(jobs.size(), leased.size()));
    }
    return Response.json(JsonObject.listing("jobs", jobs, JobForms::withDeadline))
        .ifUndelivered(cluster.releaseOf(jobs));
  }

  private static Cluster.Poll read(JsonInput in, @Nullable Integer queues, long waitMillisMax) {
    String queue = JobReader.DEFAULT_QUEUE;
    List<String> types = List.of();
    String worker = "";
    long max = 1;
    long waitMillis = 20_000;
    long leaseMillis = 0;
    for (String field = in.firstField(); field != null; field = in.nextField()) {
      switch (field) {
        case "queue" -> queue = in.name();
        case "types" -> {
          types = in.list(TYPES_MAX, JsonInput::name);
          if (types.isEmpty()) {
            throw in.invalid("must not be empty; leave it out to lease every type");
          }
        }
        case "worker" -> worker = in.string();
        case "max" -> max = in.integer(1, Integer.MAX_VALUE);
        case "wait_ms" -> waitMillis = in.integer(0, Integer.MAX_VALUE);
        case "lease_ms" -> leaseMillis = in.integer(1, Limits.DELAY_MILLIS_MAX);
        default -> throw in.unknownField();
      }
    }
    return new Cluster.Poll(
        queue,
        types,
        (int) Math.min(max, JOBS_MAX),
        Math.min(waitMillis, waitMillisMax),
        leaseMillis,
        false,
        worker,
        queues);
  }
}
