package io.tidewater.control;

import io.tidewater.control.ControlMessage.Gather;
import io.tidewater.control.ControlMessage.Gathered;
import io.tidewater.control.ControlMessage.Gathering;
import io.tidewater.platform.Background;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.TypeName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Sums the stats of many nodes in a tree, so that no node adds up more than a few lists of types.
 * When a node is silent, the next one in its branch takes its place.
 */
final class StatsTree {
  static final int FAN_OUT = 6;
  private static final long BUDGET_MILLIS = 3_000;
  private static final long LEVEL_MILLIS = 300;
  private static final long RESEND_MILLIS = 150;
  private static final long SILENCE_MILLIS = 600;
  private static final long SILENCE_MILLIS_A_NODE = 5;

  /** What each node is to give. See {@link Gather}. */
  record Wanted(
      boolean withTypes, String queue, boolean checksDisks, @Nullable List<TypeName> watched) {
    static Wanted stats(boolean withTypes, String queue) {
      return new Wanted(withTypes, queue, false, null);
    }
  }

  /** One node's part in one gathering. */
  private static final class Sum {
    final Wanted wanted;
    final long deadlineMillis;
    final Consumer<Figures> done;
    final List<Figures> parts = new ArrayList<>();
    int branchesOpen;

    Sum(Wanted wanted, long deadlineMillis, Consumer<Figures> done) {
      this.wanted = wanted;
      this.deadlineMillis = deadlineMillis;
      this.done = done;
    }
  }

  /** Some nodes whose figures the first of them is to gather. */
  private static final class Branch {
    final Sum sum;
    final List<Integer> nodes;
    long heardAtMillis;
    long resendAtMillis;

    Branch(Sum sum, List<Integer> nodes, long askedAtMillis) {
      this.sum = sum;
      this.nodes = nodes;
      this.heardAtMillis = askedAtMillis;
    }
  }

  private final Platform platform;
  private final Tiers tiers;
  private final MapCache cache;
  private final DiskCheck diskCheck;
  private UnaryOperator<Figures> recall = own -> own;
  private final LinkCheck linkCheck;
  private final Map<Long, Branch> branches = new LinkedHashMap<>();
  private final Set<Long> serving = new HashSet<>();

  StatsTree(
      Platform platform, Tiers tiers, MapCache cache, LinkCheck linkCheck, DiskCheck diskCheck) {
    this.linkCheck = linkCheck;
    this.cache = cache;
    this.platform = platform;
    this.tiers = tiers;
    this.diskCheck = diskCheck;
  }

  /**
   * Later hands over the summed figures of those nodes that answer. This one must be among them.
   */
  void gather(List<Integer> nodes, Wanted wanted, Consumer<Figures> done) {
    if (wanted.withTypes()
        && 2 * cache.map().shards().size() < nodes.size()
        && nodes.size() > FAN_OUT + 1) {
      gather(nodes, Wanted.stats(false, wanted.queue()), bare -> gatherTypes(bare, wanted, done));
      return;
    }
    // A deep tree has the same shape whoever asks, so its connections are made only once.
    boolean deep = nodes.size() > FAN_OUT + 1;
    List<Integer> asked = nodes.stream().filter(node -> deep || node != platform.self()).toList();
    start(List.of(asked), !deep, wanted, BUDGET_MILLIS, done);
  }

  /**
   * Every node on a list's way decodes and encodes it, so the few that have types make trees of
   * their own. A dispatcher has every type of its queue, and so is asked apart from the shards.
   */
  private void gatherTypes(Figures bare, Wanted wanted, Consumer<Figures> done) {
    List<Integer> dispatchers = new ArrayList<>();
    List<Integer> leaders = new ArrayList<>();
    List<NodeStats> others = new ArrayList<>();
    for (NodeStats node : bare.nodes()) {
      if (node.dispatchBytes() > 0) {
        dispatchers.add(node.id());
      } else if (node.replicas().stream().anyMatch(NodeStats.Replica::leading)) {
        leaders.add(node.id());
      } else {
        others.add(node);
      }
    }
    start(
        List.of(dispatchers, leaders),
        /* withOwn= */ false,
        wanted,
        BUDGET_MILLIS,
        figures -> done.accept(figures.with(others)));
  }

  /** Has this node's own figures pass through the function. */
  void correctCausesBy(UnaryOperator<Figures> correction) {
    recall = correction;
  }

  void receive(int from, Gather request) {
    platform.network().send(from, new Gathering(request.id()));
    if (serving.add(request.id())) {
      start(
          List.of(request.others()),
          /* withOwn= */ true,
          new Wanted(
              request.withTypes(),
              request.queue(),
              request.checksDisks() != null,
              request.watched()),
          request.budgetMillis(),
          figures -> {
            serving.remove(request.id());
            platform.network().send(from, new Gathered(request.id(), figures));
          });
    }
  }

  void receive(Gathering sign) {
    Branch branch = branches.get(sign.id());
    if (branch != null) {
      branch.heardAtMillis = platform.clock().monotonicMillis();
    }
  }

  void receive(Gathered result) {
    Branch branch = branches.remove(result.id());
    if (branch != null) {
      branch.sum.parts.add(result.figures());
      closeBranch(branch.sum);
    }
  }

  void tick() {
    diskCheck.tick();
    if (branches.isEmpty()) {
      return;
    }
    long nowMillis = platform.clock().monotonicMillis();
    for (Map.Entry<Long, Branch> entry : List.copyOf(branches.entrySet())) {
      Branch branch = entry.getValue();
      long waitedMillis = nowMillis - branch.heardAtMillis;
      // Beyond a cut link, a node's answers to the repeats still come through a third.
      boolean broken =
          waitedMillis >= 2 * RESEND_MILLIS && platform.network().isBroken(branch.nodes.getFirst());
      boolean late = nowMillis >= branch.sum.deadlineMillis;
      if (late || broken || waitedMillis >= silenceMillisMax()) {
        branches.remove(entry.getKey());
        if (!late) {
          // Silent nodes often come in runs, such as a zone, so the rest fan out afresh.
          fanOut(branch.sum, branch.nodes.subList(1, branch.nodes.size()));
        }
        closeBranch(branch.sum);
      } else if (nowMillis >= branch.resendAtMillis) {
        ask(entry.getKey(), branch);
      }
    }
  }

  /**
   * A node that is only slow gathers its branch too, beside those that take its place. In a deep
   * tree that multiplies at each level, and makes every node slower still.
   */
  private long silenceMillisMax() {
    return Math.max(SILENCE_MILLIS, SILENCE_MILLIS_A_NODE * cache.map().members().size());
  }

  private void start(
      List<List<Integer>> trees,
      boolean withOwn,
      Wanted wanted,
      long budgetMillis,
      Consumer<Figures> done) {
    Sum sum = new Sum(wanted, platform.clock().monotonicMillis() + budgetMillis, done);
    sum.branchesOpen++;
    trees.forEach(nodes -> fanOut(sum, nodes));
    if (withOwn && wanted.checksDisks()) {
      sum.branchesOpen++;
      linkCheck.ask(silent -> {
        sum.parts.add(Figures.ofLinks(platform.self(), silent));
        closeBranch(sum);
      });
      sum.branchesOpen++;
      diskCheck.ask(works -> {
        if (works) {
          sum.parts.add(Figures.of(tiers.stats(false)));
        }
        closeBranch(sum);
      });
    } else if (withOwn) {
      sum.parts.add(
          recall.apply(Figures.of(tiers.stats(wanted.withTypes())).within(wanted.queue())));
    }
    if (withOwn && wanted.watched() != null) {
      sum.branchesOpen++;
      tiers.takeCensus(
          wanted.watched(),
          readings -> {
            sum.parts.add(recall.apply(Figures.of(readings)));
            closeBranch(sum);
          });
    }
    if (withOwn && wanted.withTypes()) {
      sum.branchesOpen++;
      tiers.readTypes(
          wanted.queue(),
          shards -> {
            shards.forEach(types -> sum.parts.add(Figures.of(types)));
            closeBranch(sum);
          });
    }
    closeBranch(sum);
  }

  private void fanOut(Sum sum, List<Integer> nodes) {
    int size = Math.ceilDiv(nodes.size(), FAN_OUT);
    for (int first = 0; first < nodes.size(); first += size) {
      long id = platform.random().nextLong();
      Branch branch =
          new Branch(
              sum,
              nodes.subList(first, Math.min(first + size, nodes.size())),
              platform.clock().monotonicMillis());
      branches.put(id, branch);
      sum.branchesOpen++;
      ask(id, branch);
    }
  }

  private void ask(long id, Branch branch) {
    long nowMillis = platform.clock().monotonicMillis();
    // Even a node that is under way is asked again, as its answer may have been lost.
    branch.resendAtMillis = nowMillis + RESEND_MILLIS;
    Wanted wanted = branch.sum.wanted;
    platform
        .network()
        .send(
            branch.nodes.getFirst(),
            new Gather(
                id,
                List.copyOf(branch.nodes.subList(1, branch.nodes.size())),
                wanted.withTypes(),
                wanted.queue(),
                branch.sum.deadlineMillis - nowMillis - LEVEL_MILLIS,
                wanted.checksDisks() ? true : null,
                wanted.watched()));
  }

  private void closeBranch(Sum sum) {
    if (--sum.branchesOpen > 0) {
      return;
    }
    List<TypeName> watched = sum.wanted.watched();
    if (watched != null) {
      platform
          .background()
          .run(Background.Pool.READ, () -> Figures.sumOfCensuses(sum.parts, watched), sum.done);
    } else if (sum.wanted.withTypes()) {
      platform.background().run(Background.Pool.READ, () -> Figures.sum(sum.parts), sum.done);
    } else {
      sum.done.accept(Figures.sum(sum.parts));
    }
  }
}
