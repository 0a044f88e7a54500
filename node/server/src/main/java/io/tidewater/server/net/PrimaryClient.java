package io.tidewater.server.net;

import io.tidewater.client.TidewaterException;
import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Failure;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Text;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.mirror.Mirroring;
import io.tidewater.protocol.mirror.Primary;
import io.tidewater.protocol.mirror.Replaced;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A standby's node as an ordinary client of the primary. For the thread of the log. */
public final class PrimaryClient implements Primary, AutoCloseable {
  /** How long a call is tried. A large page on a thin link takes seconds. */
  public static final long TIMEOUT_MILLIS = 20_000;

  /** One client, on whichever thread it runs. */
  public interface Session {
    <T> CompletableFuture<T> call(Function<ClientCore, CompletableFuture<T>> call);

    /** Fails its calls, and does not block. */
    void abort();
  }

  public interface Sessions {
    /** Returns at once. */
    Session open(List<String> servers) throws IOException;
  }

  private final Sessions sessions;
  private final Executor log;
  private @Nullable Session session;
  private List<String> servers = List.of();
  private ClusterMap lastRead = ClusterMap.NONE;

  /** {@code log} runs the answers. */
  public PrimaryClient(Sessions sessions, Executor log) {
    this.sessions = sessions;
    this.log = log;
  }

  @Override
  public void readMap(Mirroring of, Consumer<ClusterMap> done, Consumer<String> failed) {
    ClusterMap known = lastRead;
    call(
        of,
        core ->
            core.refreshTopology()
                .thenCompose(found -> withDefinitions(core, checked(found.map(), of), known)),
        map -> {
          lastRead = map;
          done.accept(map);
        },
        failed);
  }

  /** No token gets schedules with the map. This also fails if the token sees only a part of it. */
  private static CompletableFuture<ClusterMap> withDefinitions(
      ClientCore core, ClusterMap map, ClusterMap known) {
    return map.clusterId() == known.clusterId() && map.version() <= known.version()
        ? CompletableFuture.completedFuture(known)
        : core.control(id -> new ControlRequest.GetDefinitions(id, ""))
            .thenApply(
                reply -> map.with(((ControlReply.DefinitionsFound) reply).defined().definitions()));
  }

  @Override
  public void changeClosing(Mirroring of, PolicyChange change, Runnable tried) {
    call(
        of,
        core ->
            core.connected()
                .thenApply(found -> checked(found.map(), of))
                .thenCompose(_ ->
                    core.control(
                        id -> new ControlRequest.ChangePolicy(id, Replaced.POLICY, change))),
        _ -> tried.run(),
        _ -> tried.run());
  }

  @Override
  public void abandonCalls() {
    close();
  }

  @Override
  public void pull(
      Mirroring of,
      ShardRequest.Pull request,
      Consumer<ShardReply.Pulled> done,
      Consumer<String> failed) {
    call(
        of,
        core ->
            core.connected()
                .thenApply(found -> checked(found.map(), of))
                .thenCompose(_ -> core.pull(request)),
        done,
        failed);
  }

  /**
   * A client stays with the first cluster that it meets, so this check holds for its later calls.
   */
  private static ClusterMap checked(ClusterMap map, Mirroring of) {
    if (of.primaryId() != 0 && of.primaryId() != map.clusterId()) {
      throw new Failure(
          Failure.WRONG_CLUSTER, "another cluster now answers at the primary's address", false);
    }
    return map;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes are passed on.
  private <T> void call(
      Mirroring of,
      Function<ClientCore, CompletableFuture<T>> call,
      Consumer<T> done,
      Consumer<String> failed) {
    Session used;
    try {
      used = sessionFor(of.servers());
    } catch (IOException | IllegalArgumentException e) {
      log.execute(() -> failed.accept(reasonOf(e)));
      return;
    }
    used.call(call)
        .whenComplete((result, thrown) ->
            log.execute(() -> {
              if (thrown == null) {
                done.accept(result);
                return;
              }
              Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
              if (used.equals(session) && needsNewClient(cause)) {
                close();
              }
              failed.accept(reasonOf(cause));
            }));
  }

  private Session sessionFor(List<String> wanted) throws IOException {
    if (session == null || !wanted.equals(servers)) {
      close();
      session = sessions.open(wanted);
      servers = wanted;
    }
    return session;
  }

  /** A new one reads the token again, and begins at the given servers. */
  private static boolean needsNewClient(@Nullable Throwable cause) {
    String code =
        cause instanceof Failure failure
            ? failure.code()
            : cause instanceof TidewaterException known ? known.code() : "";
    return List.of(Failure.WRONG_CLUSTER, Failure.UNAUTHORIZED, Failure.FORBIDDEN, Failure.CLOSED)
        .contains(code);
  }

  /** The words may be another cluster's, and go into this one's map. */
  private static String reasonOf(@Nullable Throwable cause) {
    String reason = Text.printable(String.valueOf(cause == null ? null : cause.getMessage()));
    return reason.substring(
        0, reason.offsetByCodePoints(0, Math.min(500, reason.codePointCount(0, reason.length()))));
  }

  @Override
  public void close() {
    if (session != null) {
      session.abort();
      session = null;
    }
  }
}
