package io.tidewater.simulator.scripts;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Answer.Offer;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Call.Action;
import io.tidewater.model.history.Name;
import io.tidewater.model.history.Standing;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.world.World;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Order keys with far more jobs and lines than the nodes' memory holds, which no script has. */
class DeepLinesTest {
  private static final int JOBS = 2_400;
  private static final int KEYS = 600;

  private static final Call.Filter ALL = new Call.Filter("q", null, null, null, 0, Long.MAX_VALUE);

  private World world = new World(0);
  private Nodes nodes = new Nodes(world, 1, 1);

  /** Each key's unfinished jobs, in the order in which they were saved. */
  private final Map<String, ArrayDeque<Name>> lines = new TreeMap<>();

  private final Map<String, Long> lastSequences = new HashMap<>();
  private int saved;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 3));
  }

  private void start(long seed) {
    world = new World(seed);
    nodes = new Nodes(world, 1, 3);
    await(nodes.found());
    enqueue(JOBS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyKeyDrainsInOrderThroughRetriesAndFaults(long seed) {
    start(seed);
    ArrayDeque<Supplier<CompletableFuture<?>>> faults =
        new ArrayDeque<>(
            List.of(nodes::killOne, nodes::split, nodes::cutPower, nodes::move, nodes::killOne));
    CompletableFuture<?> fault = CompletableFuture.completedFuture(true);
    while (!lines.isEmpty() || !faults.isEmpty()) {
      if (fault.isDone() && !faults.isEmpty()) {
        enqueue(JOBS / 4);
        fault = faults.remove().get();
      }
      List<Offer> offers = poll(100, 3_000L);
      offers.forEach(this::assertIsNext);
      finish(offers);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRaisedConcurrencyReachesEveryColdLineAndALoweredOneHoldsAtOnce(boolean failsOver) {
    start(7);
    setConcurrency(3);
    if (failsOver) {
      await(nodes.cutPower());
    }
    List<Offer> three = pollAll();
    assertThat(three)
        .map(Offer::name)
        .containsExactlyInAnyOrderElementsOf(
            lines.values().stream().flatMap(line -> line.stream().limit(3)).toList());

    setConcurrency(1);
    release(three);
    assertThat(pollAll()).map(Offer::name).containsExactlyInAnyOrderElementsOf(heads());
  }

  /**
   * The new leader has only ever seen a concurrency of one, and its walk is slow to take turns
   * back.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void aNewLeaderKnowsThatTurnsWereOnceShared(long seed) {
    start(seed);
    setConcurrency(3);
    List<Offer> three = pollAll();
    setConcurrency(1);
    await(nodes.split());
    await(nodes.cutPower());
    List<Name> heads = heads();
    release(three.stream().filter(job -> !heads.contains(job.name())).toList());
    assertThat(pollAll()).isEmpty();
  }

  /** With no worker, such a turn changes only a bit, which copies and counts must follow too. */
  @ParameterizedTest
  @MethodSource("seeds")
  void turnsOfColdJobsLastThroughSplitsMovesAndRestarts(long seed) {
    start(seed);
    for (Supplier<CompletableFuture<?>> fault :
        List.<Supplier<CompletableFuture<?>>>of(nodes::split, nodes::move, nodes::killOne)) {
      enqueue(JOBS / 2);
      for (CompletableFuture<?> over = fault.get(); !over.isDone(); world.runFor(10)) {
        List<Name> some = heads().stream().filter(_ -> world.random().nextInt(100) == 0).toList();
        sendAll(some.stream().map(head -> new Call.Cancel(head, null)).toList());
        some.forEach(this::forget);
      }
    }
    world.runFor(5_000);
    assertThat(blockedCount())
        .isEqualTo(lines.values().stream().mapToLong(line -> line.size() - 1).sum());
    await(nodes.cutPower());
    while (!lines.isEmpty()) {
      List<Offer> offers = poll(100, 3_000L);
      offers.forEach(this::assertIsNext);
      finish(offers);
    }
  }

  /** With slow reads, the cancellations commit before their lines have been read. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aNewLeaderGivesTheTurnsThatItsPredecessorOwed(long seed) {
    start(seed);
    await(nodes.cutPower());
    nodes.delayReads(20);
    sendAll(heads().stream().map(head -> new Call.Cancel(head, null)).toList());
    await(nodes.cutPower());
    nodes.delayReads(0);
    heads().forEach(this::forget);
    assertThat(pollAll()).map(Offer::name).containsExactlyInAnyOrderElementsOf(heads());
  }

  private void enqueue(int count) {
    List<Call.Enqueue> calls = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      String key = "k" + (int) Math.pow(KEYS, Math.sqrt(world.random().nextDouble()));
      Name name = new Name("q", "j" + saved++, world.random().nextInt(40) == 0 ? "hot" : key);
      calls.add(new Call.Enqueue(name, "t" + i % 3, name.id(), 0, null, false, Standing.NONE));
      lines.computeIfAbsent(keyOf(name), _ -> new ArrayDeque<>()).add(name);
    }
    assertThat(sendAll(calls)).containsOnly(new Answer.Saved());
  }

  private void assertIsNext(Offer job) {
    String key = keyOf(job.name());
    assertThat(job.name()).isEqualTo(requireNonNull(lines.get(key)).element());
    long sequence = requireNonNull(job.sequence());
    assertThat(sequence).isGreaterThanOrEqualTo(lastSequences.getOrDefault(key, 0L));
    lastSequences.put(key, sequence);
  }

  private void finish(List<Offer> offers) {
    List<Call.Report> reports = new ArrayList<>();
    for (Offer job : offers) {
      boolean fails = job.attempt() == 1 && world.random().nextInt(10) == 0;
      reports.add(
          new Call.Report(job, fails ? Action.FAIL : Action.COMPLETE, fails ? 50L : null, ""));
      if (!fails) {
        forget(job.name());
        lastSequences.merge(keyOf(job.name()), 1L, Long::sum);
      }
    }
    sendAll(reports);
  }

  private long blockedCount() {
    var reply =
        await(nodes.call(core -> core.control(id -> new ControlRequest.GetStats(id, true, true))));
    return ((ControlReply.Stats) reply)
        .stats().logTypes().stream().mapToLong(type -> type.blocked()).sum();
  }

  private void release(List<Offer> jobs) {
    sendAll(jobs.stream().map(job -> new Call.Report(job, Action.RELEASE, null, "")).toList());
  }

  private void forget(Name job) {
    lines.computeIfPresent(
        keyOf(job), (_, line) -> line.remove(job) && line.isEmpty() ? null : line);
  }

  private List<Name> heads() {
    return lines.values().stream().map(ArrayDeque::element).toList();
  }

  private void setConcurrency(long jobs) {
    sendAll(List.of(new Call.SetPolicy("q", "*", Call.Field.KEY_CONCURRENCY, List.of(jobs), "")));
  }

  /** Leases jobs until none has come for ten seconds. */
  private List<Offer> pollAll() {
    List<Offer> all = new ArrayList<>();
    for (long lastAt = world.nowMillis(); world.nowMillis() - lastAt < 10_000; ) {
      lastAt = all.addAll(poll(100, 3_600_000L)) ? world.nowMillis() : lastAt;
    }
    return all;
  }

  private List<Offer> poll(int max, long leaseMillis) {
    assertThat(world.nowMillis())
        .as(() -> lines + " are left, and " + sendAll(List.of(new Call.Listing(false, ALL))))
        .isLessThan(600_000);
    Call poll = new Call.Poll("q", null, max, 1_000, leaseMillis, null, Call.Taker.POLLER);
    return sendAll(List.of(poll)).getFirst() instanceof Answer.Offers(var offers)
        ? offers
        : List.of();
  }

  /** They leave in this order. */
  private List<Answer> sendAll(List<? extends Call> calls) {
    return await(
        nodes.onClient(client -> {
          List<CompletableFuture<Answer>> answers =
              calls.stream().map(call -> client.send(call, () -> true)).toList();
          return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
              .thenApply(_ ->
                  IntStream.range(0, calls.size()).mapToObj(i -> answers.get(i).join()).toList());
        }));
  }

  private <T> T await(CompletableFuture<T> result) {
    world.await("the call ends", result::isDone, 200_000);
    return result.join();
  }

  private static String keyOf(Name name) {
    return requireNonNull(name.orderKey());
  }
}
