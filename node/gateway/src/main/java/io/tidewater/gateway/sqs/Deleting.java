package io.tidewater.gateway.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidewater.client.AsyncAdmin;
import io.tidewater.gateway.cluster.RequestCaller;
import io.tidewater.gateway.http.Request;
import io.tidewater.gateway.http.Response;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Policy;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * DeleteQueue.
 *
 * @param admin names no SDK call, whose earliest bound would hold for each of its purges
 * @param name that of the SDK's call, which its copies share
 */
record Deleting(SqsCall call, String queue, AsyncAdmin admin, @Nullable String name) {
  private record Unnamed(Request request) implements RequestCaller {}

  private Deleting(SqsCall call, String queue, @Nullable String name) {
    this(call, queue, call.cluster().admin().onBehalfOf(new Unnamed(call.request())), name);
  }

  static CompletableFuture<Response> delete(SqsCall call) {
    String id = requireNonNullElse(call.request().header("amz-sdk-invocation-id"), "");
    String name =
        id.isEmpty()
            ? null
            : Digests.sha256Of(ByteBuffer.wrap(id.getBytes(UTF_8))).substring(0, 12);
    Deleting deleting = new Deleting(call, call.queue(), name);
    return Queues.requireKnown(call)
        .thenCompose(_ -> Queues.purgeOf(call.cluster().admin(), call.queue()).start())
        .thenCompose(_ -> deleting.admin.cachedTopology())
        .thenCompose(topology -> deleting.mark(topology.map()))
        .thenCompose(_ -> deleting.withLastBound(deleting::removeLateSends))
        .thenCompose(_ -> deleting.forgetIds())
        .thenApply(_ -> SqsReplies.ok(SqsReplies.EMPTY));
  }

  /** Precedes a creation, which may overtake a deletion, or follow one that was cut short. */
  static CompletableFuture<?> freeLastIds(SqsCall call, String queue) {
    if (!Fifo.is(queue)) {
      return completedFuture(0L);
    }
    Deleting deleting = new Deleting(call, queue, null);
    return StoredSettings.of(call, queue)
        .thenCompose(now ->
            now.awaitsLastBound()
                ? deleting.withLastBound(deleting::freeIdsBefore)
                : completedFuture(0L));
  }

  /** Its time is a bound, which lies after every job so far, whatever this node's clock says. */
  private CompletableFuture<QueueSettings> mark(ClusterMap map) {
    StoredSettings.forgetDeleted(call, map);
    return admin
        .bound(queue)
        .thenCompose(
            bound -> StoredSettings.update(call, queue, settings -> deleted(settings, bound, map)));
  }

  private QueueSettings deleted(QueueSettings settings, Instant bound, ClusterMap map) {
    Stream<Policy> ofTypes =
        map.policies().entrySet().stream()
            .filter(own -> own.getKey().queue().equals(queue))
            .map(Map.Entry::getValue);
    long rememberMillis =
        Stream.concat(Stream.of(settings.policy()), ofTypes)
            .mapToLong(policy -> requireNonNullElse(policy.rememberMillis(), 0L))
            .max()
            .orElse(0);
    return settings.wasDeletedBy(name)
        ? settings
        : settings.deleted(bound.toEpochMilli(), rememberMillis, name);
  }

  /**
   * Acts on what was sent until the mark was in force. The bound is taken before the queue is seen
   * to be still deleted, so it covers nothing of one that is created meanwhile.
   */
  private CompletableFuture<Long> withLastBound(Function<Instant, CompletableFuture<Long>> action) {
    if (!Fifo.is(queue)) {
      // Such a send has made a standard queue anew.
      return completedFuture(0L);
    }
    return admin
        .bound(queue)
        .thenCompose(bound ->
            StoredSettings.of(call, queue)
                .thenCompose(now -> now.isDeleted() ? action.apply(bound) : completedFuture(0L)));
  }

  private CompletableFuture<Long> removeLateSends(Instant bound) {
    return Queues.purgeOf(admin, queue)
        .boundedAt(bound)
        .start()
        .thenCompose(_ -> freeIdsBefore(bound));
  }

  private CompletableFuture<Long> freeIdsBefore(Instant bound) {
    return StoredSettings.update(call, queue, now -> now.freeingIdsBefore(bound.toEpochMilli()))
        .thenApply(_ -> 0L);
  }

  private CompletableFuture<Long> forgetIds() {
    return admin.bulk(Operation.FORGET_IDS, Queues.allOf(queue)).start();
  }
}
