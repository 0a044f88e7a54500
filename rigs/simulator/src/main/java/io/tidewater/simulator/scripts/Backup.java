package io.tidewater.simulator.scripts;

import io.tidewater.client.Selections;
import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Cut;
import io.tidewater.client.core.Sweep;
import io.tidewater.protocol.ClosedForRestore;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.CutMark;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.simulator.load.NativeCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What {@code Backups} writes and restores, but with no file, as that class needs threads. */
record Backup(ClusterMap map, List<JobView> jobs, long orderSequenceBelow) {
  private static final String NAME = "script";

  static CompletableFuture<Backup> of(Nodes nodes) {
    return nodes
        .call(ClientCore::presentTopology)
        .thenCompose(topology ->
            nodes
                .call(core -> core.backups().cut())
                .thenCompose(cut -> read(nodes, topology.map(), cut)));
  }

  private static CompletableFuture<Backup> read(Nodes nodes, ClusterMap map, Cut cut) {
    return export(nodes, Operation.EXPORT, cut.cursor(CutMark::jobs), List.of())
        .thenCompose(
            jobs -> export(nodes, Operation.EXPORT_FINISHED, cut.cursor(CutMark::finished), jobs))
        .thenCompose(jobs ->
            nodes
                .call(core -> core.backups().end(cut.name()))
                .thenApply(_ -> new Backup(map, jobs, cut.orderSequenceBelow())));
  }

  private static CompletableFuture<List<JobView>> export(
      Nodes nodes, Operation operation, String cursor, List<JobView> before) {
    return nodes
        .call(
            core -> NativeCalls.sweep(core, new Sweep(operation, Selections.all(), false), cursor))
        .thenApply(page -> Stream.concat(before.stream(), page.jobs().stream()).toList());
  }

  CompletableFuture<?> restoreInto(Nodes fresh, RandomGenerator random) {
    List<LongFunction<ControlRequest>> settings = new ArrayList<>();
    settings.add(settingClosure(ClosedForRestore.policyFor(NAME)));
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
    // The first run is cut short, and the second sends it all again.
    List<JobView> first = jobs.subList(0, random.nextInt(jobs.size() + 1));
    return done.thenCompose(
            _ -> fresh.call(core -> core.backups().inherit(orderSequenceBelow, List.of())))
        .thenCompose(_ -> send(first, NAME, fresh, random))
        .thenCompose(_ -> send(jobs, NAME, fresh, random))
        .thenCompose(_ -> fresh.call(core -> core.control(settingClosure(Policy.EMPTY))));
  }

  private static LongFunction<ControlRequest> settingClosure(Policy policy) {
    return id ->
        new ControlRequest.ChangePolicy(
            id, ClosedForRestore.POLICY, PolicyChange.restoring(policy));
  }

  private static CompletableFuture<?> send(
      List<JobView> jobs, @Nullable String name, Nodes nodes, RandomGenerator random) {
    return nodes.call(core -> core.startImport(random.nextLong(), name).save(jobs));
  }

  private static CompletableFuture<Long> timeOf(Nodes nodes) {
    return nodes
        .call(core -> core.control(id -> new ControlRequest.GetStats(id, true, false)))
        .thenApply(reply -> ((ControlReply.Stats) reply).stats().timeMillis());
  }

  /** Checks the letters that it adds, and deletes them, which must leave the cluster as it was. */
  CompletableFuture<?> mergeInto(Nodes nodes, RandomGenerator random) {
    List<JobView> whole = jobs.stream().filter(JobView::isWhole).toList();
    return of(nodes)
        .thenCompose(before ->
            send(whole, null, nodes, random)
                .thenCompose(_ -> of(nodes))
                .thenCompose(after ->
                    timeOf(nodes)
                        .thenApply(now -> new MergeCheck(this, before, after, now).addedLetters())))
        .thenCompose(keys -> {
          var deletion = new Sweep(Operation.DELETE_DEAD, Selections.keys(keys), false);
          return nodes.call(core -> NativeCalls.sweep(core, deletion, null));
        });
  }
}
