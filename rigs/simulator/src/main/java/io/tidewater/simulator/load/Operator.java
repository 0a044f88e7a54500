package io.tidewater.simulator.load;

import io.tidewater.client.core.Sweep;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.TenantQuery;
import io.tidewater.protocol.WorkerView;
import io.tidewater.simulator.history.Check;
import io.tidewater.simulator.history.History;
import io.tidewater.simulator.history.Kind;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looks jobs up, cancels, purges, retries, redrives and deletes, one thing at a time. */
final class Operator {
  private static final Set<JobView.State> WAITING =
      EnumSet.of(JobView.State.WAITING, JobView.State.DELAYED, JobView.State.DISPATCHED);

  private final World world;
  private final History history;
  private final Client client;
  private final Mix mix;
  private final BooleanSupplier active;
  private boolean idle;

  Operator(World world, History history, Client client, Mix mix, BooleanSupplier active) {
    this.world = world;
    this.history = history;
    this.client = client;
    this.mix = mix;
    this.active = active;
  }

  boolean isIdle() {
    return idle;
  }

  void act() {
    idle = !active.getAsBoolean();
    if (idle) {
      return;
    }
    switch (world.random().nextInt(16)) {
      case 0 -> sweep(Operation.PURGE, ofType(Kind.SCRAP.name()), _ -> pause());
      case 1 -> sweep(Operation.RETRY_NOW, ofType(Kind.FLAKY.name()), _ -> pause());
      case 2, 3, 4 -> listPoison();
      case 5, 6 -> cancel();
      case 7 -> listWaiting();
      case 8 -> rankTenants();
      default -> lookUp();
    }
  }

  static Selection ofType(String type) {
    return new Selection("", type, 0, Long.MAX_VALUE, List.of());
  }

  static Selection ofKeys(List<JobKey> keys) {
    return new Selection("", "", 0, Long.MAX_VALUE, keys);
  }

  /** Gives the jobs that were listed, or null if a step failed. */
  void sweep(Operation operation, Selection selection, Consumer<@Nullable List<JobView>> done) {
    step(new Sweep(operation, selection, false), null, new ArrayList<>(), done);
  }

  private void step(
      Sweep sweep,
      @Nullable String cursor,
      List<JobView> listed,
      Consumer<@Nullable List<JobView>> done) {
    client.when(
        client.core().sweep(sweep, world.random().nextInt(5, 50), cursor),
        page -> {
          if (page == null) {
            done.accept(null);
            return;
          }
          if (page.count() > 0) {
            world.count("swept: " + sweep.operation());
          }
          listed.addAll(page.jobs());
          if (page.cursor() == null) {
            done.accept(listed);
          } else {
            step(sweep, page.cursor(), listed, done);
          }
        });
  }

  /** Each job on a page is checked as it leaves its node. */
  private void listWaiting() {
    Kind kind = world.chance(0.5) ? Kind.BACKLOG : Kind.EDITED;
    Sweep sweep = new Sweep(Operation.LIST_WAITING, ofType(kind.name()), false);
    client.when(
        client.core().sweep(sweep, 10, null),
        page -> {
          Check.STATS_EXACT.require(
              page == null
                  || page.jobs().stream()
                      .allMatch(view ->
                          view.job().type().equals(kind.name()) && WAITING.contains(view.state())),
              () -> "not all wait: " + page);
          pause();
        });
  }

  private void rankTenants() {
    var query = new TenantQuery(Mix.STREAMED, "", 3, world.chance(0.3));
    client.when(
        client.core().topTenants(query),
        top -> {
          Check.STATS_EXACT.require(
              top == null
                  || top.stream()
                      .allMatch(tenant ->
                          tenant.queue().equals(Mix.STREAMED) && query.sizeOf(tenant) > 0),
              () -> "not all have such jobs: " + top);
          pause();
        });
  }

  /** Gives a queue's workers, one a page, or as many as came before a failure. */
  void listWorkers(String queue, @Nullable String cursor, List<WorkerView> listed, Runnable done) {
    client.when(
        client.core().workers(queue, 1, cursor),
        page -> {
          listed.addAll(page == null ? List.of() : page.workers());
          if (page == null || page.cursor() == null) {
            done.run();
          } else {
            listWorkers(queue, page.cursor(), listed, done);
          }
        });
  }

  private void listPoison() {
    long beganAt = world.nowNanos();
    sweep(
        Operation.LIST_DEAD,
        ofType(Kind.POISON.name()),
        dead -> {
          if (dead != null) {
            history.listedPoison(beganAt, dead);
          }
          dealWithDead(dead);
        });
  }

  private void dealWithDead(@Nullable List<JobView> dead) {
    if (dead == null || dead.isEmpty()) {
      pause();
      return;
    }
    List<JobKey> keys =
        Stream.generate(() -> dead.get(world.random().nextInt(dead.size())).key())
            .limit(3)
            .distinct()
            .toList();
    sweep(
        world.chance(0.7) ? Operation.REDRIVE : Operation.DELETE_DEAD, ofKeys(keys), _ -> pause());
  }

  /** A poison job is never cancelled, so every job that a redrive makes is seen. */
  private void cancel() {
    Mix.Name name = mix.usedId(kind -> kind != Kind.POISON);
    if (name == null) {
      pause();
    } else {
      client.when(client.core().cancel(queueOrAny(name), name.id), _ -> pause());
    }
  }

  private void lookUp() {
    Mix.Name name = mix.usedId(_ -> true);
    if (name == null) {
      pause();
    } else {
      client.when(client.core().lookUp(queueOrAny(name), name.id), _ -> pause());
    }
  }

  private @Nullable String queueOrAny(Mix.Name name) {
    return world.chance(0.5) ? name.queue : null;
  }

  private void pause() {
    client.after(world.random().nextLong(150), this::act);
  }
}
