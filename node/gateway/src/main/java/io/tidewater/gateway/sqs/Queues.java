package io.tidewater.gateway.sqs;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tidewater.client.AsyncAdmin;
import io.tidewater.client.BulkOperation;
import io.tidewater.gateway.http.Response;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.TypeName;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The actions on whole queues. A standard queue can be used without being created. */
final class Queues {
  private static final int LIST_MAX = 1_000;
  private static final String VISIBLE = "ApproximateNumberOfMessages";
  private static final String IN_FLIGHT = VISIBLE + "NotVisible";
  private static final String DELAYED = VISIBLE + "Delayed";

  private Queues() {}

  static CompletableFuture<Response> url(SqsCall call) {
    String queue = QueueNames.check(call.input().required("QueueName"));
    return call.known()
        .has(call, queue)
        .thenApply(exists -> {
          if (!exists) {
            throw SqsError.queueDoesNotExist(
                "the queue "
                    + queue
                    + " has no messages, and no creation or use of it is on record; call CreateQueue");
          }
          return urlReply(call, queue);
        });
  }

  static CompletableFuture<Response> create(SqsCall call) {
    String queue = QueueNames.check(call.input().required("QueueName"));
    return createOrUpdate(
            call,
            queue,
            settings -> settings.created(queue, call.input().queueAttributes, call.input().tags),
            // Programs create their queues at every start, which a stopped shard must not prevent.
            call.isRetry())
        .thenApply(_ -> urlReply(call, queue))
        .exceptionallyCompose(failure ->
            StoredSettings.hasCode(failure, "forbidden")
                ? existsAsAsked(call, queue)
                    .thenCompose(exists ->
                        exists ? completedFuture(urlReply(call, queue)) : failedFuture(failure))
                : failedFuture(failure));
  }

  /** A queue may exist by its policy or its jobs alone, and then its creation needs no right. */
  private static CompletableFuture<Boolean> existsAsAsked(SqsCall call, String queue) {
    return StoredSettings.of(call, queue)
        .thenCompose(settings ->
            settings
                    .withAttributes(queue, call.input().queueAttributes)
                    .attributes()
                    .equals(settings.attributes())
                ? call.known().has(call, queue)
                : completedFuture(false));
  }

  static CompletableFuture<Response> setAttributes(SqsCall call) {
    String queue = call.queue();
    return createOrUpdate(
            call,
            queue,
            settings -> settings.withAttributes(queue, call.input().queueAttributes),
            true)
        .thenApply(_ -> SqsReplies.ok(SqsReplies.EMPTY));
  }

  private static CompletableFuture<QueueSettings> createOrUpdate(
      SqsCall call, String queue, UnaryOperator<QueueSettings> edit, boolean mayBeRepeat) {
    return Deleting.freeLastIds(call, queue)
        .thenCompose(_ -> StoredSettings.update(call, queue, edit, mayBeRepeat));
  }

  static CompletableFuture<Response> attributes(SqsCall call) {
    String queue = call.queue();
    boolean counted = Stream.of(VISIBLE, IN_FLIGHT, DELAYED).anyMatch(call.input()::wantsAttribute);
    CompletableFuture<Map<String, String>> counts =
        counted
            ? call.cluster().wholeStatsOf(queue).thenApply(Queues::countsOf)
            : completedFuture(Map.of());
    return StoredSettings.ofExisting(call, queue)
        .thenCombine(
            counts,
            (settings, figures) -> {
              Map<String, String> attributes = settings.attributes();
              attributes.put("QueueArn", QueueNames.arnOf(queue));
              attributes.putAll(figures);
              attributes.keySet().removeIf(name -> !call.input().wantsAttribute(name));
              return SqsReplies.ok(SqsReplies.strings("Attributes", attributes));
            });
  }

  /** Lists the queues that have a policy, or have had a job. */
  static CompletableFuture<Response> list(SqsCall call) {
    SqsInput input = call.input();
    String prefix = requireNonNullElse(input.optional("QueueNamePrefix"), "");
    String after = requireNonNullElse(input.optional("NextToken"), "");
    int max = (int) input.number("MaxResults", 1, LIST_MAX, LIST_MAX);
    return call.cluster()
        .wholeStatsByQueue()
        .thenCombine(
            call.cluster().admin().presentTopology(),
            (stats, topology) -> {
              if (stats.logTypes().stream()
                  .anyMatch(type -> type.name().equals(TypeName.OTHERS) && type.unfinished() > 0)) {
                throw SqsError.of(
                    403, "OverLimit", "too many queues or types have jobs to list them");
              }
              Stream<String> present =
                  Stream.concat(
                          topology.map().policies().entrySet().stream()
                              .filter(own ->
                                  own.getKey().tenant() == null
                                      && new QueueSettings(own.getValue()).provesQueue())
                              .map(Map.Entry::getKey),
                          stats.logTypes().stream()
                              .filter(type -> type.unfinished() > 0)
                              .map(NodeStats.LogType::name))
                      .map(TypeName::queue);
              List<String> names =
                  Stream.concat(present, topology.map().used().keySet().stream())
                      .distinct()
                      .filter(name ->
                          name.startsWith(prefix)
                              && name.compareTo(after) > 0
                              && QueueNames.isValid(name))
                      .sorted()
                      .toList();
              return SqsReplies.ok(
                  names.isEmpty()
                      ? SqsReplies.EMPTY
                      : out -> {
                        out.writeArrayPropertyStart("QueueUrls");
                        names.stream()
                            .limit(max)
                            .forEach(
                                name -> out.writeString(QueueNames.urlOf(name, call.request())));
                        out.writeEndArray();
                        if (names.size() > max) {
                          out.writeStringProperty("NextToken", names.get(max - 1));
                        }
                      });
            });
  }

  static CompletableFuture<Response> purge(SqsCall call) {
    return requireKnown(call)
        .thenCompose(_ -> purgeOf(call.cluster().admin(), call.queue()).start())
        .thenApply(_ -> SqsReplies.ok(SqsReplies.EMPTY));
  }

  /** Keeps the removal of a misspelt queue from passing for done. A deletion may be repeated. */
  static CompletableFuture<Boolean> requireKnown(SqsCall call) {
    String queue = call.queue();
    return call.cluster()
        .admin()
        .cachedTopology()
        .thenCompose(topology ->
            KnownQueues.isOn(topology.map(), queue)
                ? completedFuture(true)
                : call.known().has(call, queue))
        .thenCompose(exists ->
            exists
                ? completedFuture(true)
                : StoredSettings.of(call, queue).thenApply(QueueSettings::isDeleted))
        .thenApply(known -> {
          if (!known) {
            throw SqsError.queueDoesNotExist(
                "the queue "
                    + queue
                    + " has no messages, and no creation or use of it is on record");
          }
          return true;
        });
  }

  static BulkOperation purgeOf(AsyncAdmin admin, String queue) {
    return admin.bulk(Operation.PURGE, allOf(queue));
  }

  static Selection allOf(String queue) {
    return new Selection(queue, "", 0, Long.MAX_VALUE, List.of());
  }

  /** Of one queue's statistics. A row may sum many types, so only the totals can be compared. */
  private static Map<String, String> countsOf(ClusterStats stats) {
    List<NodeStats.LogType> rows = stats.logTypes();
    long running =
        Math.max(
            rows.stream().mapToLong(NodeStats.LogType::recordedLeases).sum(),
            stats.dispatchTypes().stream().mapToLong(NodeStats.DispatchType::running).sum());
    long delayed = rows.stream().mapToLong(NodeStats.LogType::delayed).sum();
    long unfinished = rows.stream().mapToLong(NodeStats.LogType::unfinished).sum();
    long waiting = Math.max(0, unfinished - delayed - running);
    return Map.of(
        VISIBLE,
        Long.toString(waiting),
        IN_FLIGHT,
        Long.toString(running),
        DELAYED,
        Long.toString(delayed));
  }

  private static Response urlReply(SqsCall call, String queue) {
    return SqsReplies.ok(
        out -> out.writeStringProperty("QueueUrl", QueueNames.urlOf(queue, call.request())));
  }
}
