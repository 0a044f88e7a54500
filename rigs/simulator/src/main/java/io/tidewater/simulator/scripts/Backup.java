package io.tidewater.simulator.scripts;

import io.tidewater.client.Selections;
import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Sweep;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.simulator.load.NativeCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** What {@code Backups} writes and restores, but with no file, as that class needs threads. */
record Backup(ClusterMap map, List<JobView> jobs) {
  static CompletableFuture<Backup> of(Nodes nodes) {
    return nodes
        .call(ClientCore::presentTopology)
        .thenCompose(topology ->
            export(nodes, Operation.EXPORT, List.of())
                .thenCompose(jobs -> export(nodes, Operation.EXPORT_FINISHED, jobs))
                .thenApply(jobs -> new Backup(topology.map(), jobs)));
  }

  private static CompletableFuture<List<JobView>> export(
      Nodes nodes, Operation operation, List<JobView> before) {
    return nodes
        .call(core -> NativeCalls.sweep(core, new Sweep(operation, Selections.all(), false), null))
        .thenApply(page -> Stream.concat(before.stream(), page.jobs().stream()).toList());
  }

  CompletableFuture<?> restoreInto(Nodes fresh, RandomGenerator random) {
    List<LongFunction<ControlRequest>> settings = new ArrayList<>();
    map.defined()
        .limits()
        .forEach((name, limit) -> settings.add(id -> new ControlRequest.PutLimit(id, name, limit)));
    new TreeMap<>(map.policies())
        .forEach((name, policy) ->
            settings.add(
                id -> new ControlRequest.ChangePolicy(id, name, PolicyChange.restoring(policy))));
    CompletableFuture<?> done = CompletableFuture.allOf();
    for (LongFunction<ControlRequest> setting : settings) {
      done = done.thenCompose(_ -> fresh.call(core -> core.control(setting)));
    }
    return done.thenCompose(
        _ -> fresh.call(core -> core.restore(random.nextLong()).save(jobs, null, null)));
  }

  CompletableFuture<?> mergeInto(Nodes nodes, RandomGenerator random) {
    var part = new ShardRequest.Restore.Part(random.nextLong(), /* isMerge= */ true);
    return nodes.call(core -> core.restore(random.nextLong()).save(jobs, null, part));
  }

  /** Without the jobs that a merge rightly brings back, as a later backup forgets them by then. */
  Backup knownTo(Backup later, long atMillis) {
    return new Backup(
        map,
        jobs.stream()
            .filter(old ->
                later.jobs.stream().anyMatch(now -> isSame(old, now) && lasts(now, atMillis)))
            .toList());
  }

  /** The jobs of an order key share a hash, so a restore can give one the old key of another. */
  private static boolean isSame(JobView old, JobView now) {
    return old.key().equals(now.key())
        && old.job().queue().equals(now.job().queue())
        && old.job().id().equals(now.job().id())
        && old.job().originMillis() == now.job().originMillis();
  }

  private static boolean lasts(JobView view, long untilMillis) {
    return switch (view.state()) {
      // A remembered ID may be that of a deleted dead letter.
      case CANCELLED, REMEMBERED -> false;
      case COMPLETED -> Objects.requireNonNull(view.end()).keptUntilMillis() > untilMillis;
      default -> true;
    };
  }
}
