package io.tidewater.simulator.regions;

import io.tidewater.client.Selections;
import io.tidewater.client.core.Demand;
import io.tidewater.client.core.Lease;
import io.tidewater.client.core.Subscription;
import io.tidewater.client.core.Sweep;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import io.tidewater.simulator.history.Check;
import io.tidewater.simulator.load.Client;
import io.tidewater.world.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Trees of jobs whose IDs are remembered. A handler saves its job's children, on any shards, and
 * only then completes. A leaf completes with a follow-up, its tail. Some jobs die and are redriven,
 * and tails do so for as long as the first cluster lives. So a copy of that, once it is sent every
 * root again, must run just one tail for each leaf.
 */
final class FanOuts {
  private static final String QUEUE = "trees";
  private static final String TAIL = "tail";
  private static final int CHILDREN = 2;
  private static final int LEAF_DEPTH = 2;

  private final World world;
  private final List<String> roots = new ArrayList<>();

  /** By leaf, the ID of the tail that has run in the copy. */
  private final Map<String, String> tails = new HashMap<>();

  private boolean isOver;

  FanOuts(World world) {
    this.world = world;
  }

  void startIn(Region primary) {
    primary.set(
        new TypeName(QUEUE, TypeName.ANY),
        Policy.EMPTY.withRetries(Collections.nCopies(50, 100L)).withRemember(3_600_000L));
    Client client = primary.clients().program();
    var _ = new Handlers(client, /* isInCopy= */ false);
    plantNext(client);
    redriveNext(client);
  }

  void stop() {
    isOver = true;
  }

  private void plantNext(Client client) {
    if (!isOver && roots.size() < 150) {
      roots.add("root" + roots.size());
      client.when(save(client, roots.getLast()), _ -> {});
      client.after(world.random().nextLong(300), () -> plantNext(client));
    }
  }

  private void redriveNext(Client client) {
    var redrive = new Sweep(Operation.REDRIVE, Selections.queue(QUEUE), false);
    client.when(
        client.core().sweep(redrive, 1_000, null),
        _ -> client.after(world.random().nextLong(200, 2_000), () -> redriveNext(client)));
  }

  /** False unless it is known to be saved. */
  private CompletableFuture<Boolean> save(Client client, String id) {
    var isSaved = new CompletableFuture<Boolean>();
    var job = new NewJob(id, QUEUE, "node", world.random().nextLong(200), 0, Map.of(), new byte[0]);
    client
        .core()
        .enqueue(
            job,
            Region.listenerFor(
                answer -> isSaved.complete(answer.equals("SAVED") || answer.equals("DUPLICATE"))));
    return isSaved;
  }

  private static List<String> childrenOf(String id) {
    List<String> children = new ArrayList<>();
    for (int i = 0; i < CHILDREN && id.chars().filter(c -> c == '.').count() < LEAF_DEPTH; i++) {
      children.add(id + "." + i);
    }
    return children;
  }

  /** Sends every root again, as the manual says to after a restore. */
  void checkIn(Region copy) {
    Client client = copy.clients().program();
    var _ = new Handlers(client, /* isInCopy= */ true);
    redriveNext(client);
    for (String root : roots) {
      Check.EVERY_CALL_ANSWERED.require(
          copy.holdsInTime(() -> copy.call(_ -> save(client, root)).join()), copy::describe);
    }
    List<String> leaves =
        roots.stream()
            .flatMap(root -> childrenOf(root).stream())
            .flatMap(child -> childrenOf(child).stream())
            .toList();
    Check.NO_SAVED_JOB_LOST.require(
        copy.holdsInTime(() -> tails.keySet().containsAll(leaves)),
        () ->
            "no tail ran for " + leaves.stream().filter(leaf -> !tails.containsKey(leaf)).toList());
    // A second tail may be a dead letter still.
    world.runFor(3_000);
  }

  private final class Handlers implements Subscription.Listener {
    private final Client client;
    private final boolean isInCopy;
    private final Subscription subscription;

    Handlers(Client client, boolean isInCopy) {
      this.client = client;
      this.isInCopy = isInCopy;
      subscription = client.core().subscribe(new Demand(QUEUE, List.of(), 64, 2_000), this);
    }

    @Override
    public void start(Lease lease) {
      client.after(world.random().nextLong(5), () -> run(lease, lease.delivery().job()));
    }

    private void run(Lease lease, Job job) {
      if (!isInCopy && (job.type().equals(TAIL) || world.chance(0.1))) {
        subscription.finish(lease, Action.FAIL_PERMANENTLY, "to be redriven", 0);
      } else if (job.type().equals(TAIL)) {
        String leaf = new String(job.payload(), StandardCharsets.UTF_8);
        String first = tails.computeIfAbsent(leaf, _ -> job.id());
        Check.FOLLOW_UPS_EXACT.require(
            first.equals(job.id()), () -> leaf + " has the tails " + first + " and " + job.id());
        subscription.complete(lease, null);
      } else if (childrenOf(job.id()).isEmpty()) {
        byte[] leaf = job.id().getBytes(StandardCharsets.UTF_8);
        var tail = new NewJob("", QUEUE, TAIL, 0, 0, Map.of(), leaf);
        var completion = Outcome.of(lease.delivery().lease(), Action.COMPLETE);
        client.when(
            client.core().followUp(completion, List.of(tail)),
            made -> end(lease, made != null && !made.ids().isEmpty()));
      } else {
        CompletableFuture<Boolean> allSaved = CompletableFuture.completedFuture(true);
        for (String child : childrenOf(job.id())) {
          allSaved = allSaved.thenCombine(save(client, child), Boolean::logicalAnd);
        }
        client.when(allSaved, saved -> end(lease, Boolean.TRUE.equals(saved)));
      }
    }

    private void end(Lease lease, boolean isDone) {
      if (isDone) {
        subscription.complete(lease, null);
      } else {
        subscription.finish(lease, Action.RELEASE, "", 200);
      }
    }
  }
}
