package io.tidewater.simulator.load;

import io.tidewater.protocol.Priority;
import io.tidewater.protocol.Standing;
import io.tidewater.simulator.cluster.Scenario;
import io.tidewater.simulator.history.History;
import io.tidewater.simulator.history.Kind;
import io.tidewater.simulator.history.Submission;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses each job's ID, queue, type, delay and size. */
final class Mix {
  static final String STREAMED = "streamed";
  static final String POLLED = "polled";

  /** Has no worker, so its jobs can only expire. */
  static final String UNSERVED = "unserved";

  static final String BEACONS = "beacons";

  static final List<Kind> MINOR_KINDS = List.of(Kind.QUICK, Kind.FLAKY, Kind.SLOW);

  /** The index holds only short IDs, and compares longer ones in their jobs' records. */
  private static final String LONG_PREFIX = "long-".repeat(10);

  /** Keeps the search for an ID's order small. */
  private static final int USES_PER_ID_MAX = 8;

  /** An ID, and the queue that it was first used in. */
  static final class Name {
    final String id;
    final String queue;
    private final Kind kind;
    private int uses = 1;

    private Name(String id, String queue, Kind kind) {
      this.id = id;
      this.queue = queue;
      this.kind = kind;
    }
  }

  private final World world;
  private final History history;
  private final Scenario scenario;
  private final List<Kind> deck = new ArrayList<>();
  private final List<Name> names = new ArrayList<>();

  Mix(World world, History history, Scenario scenario) {
    this.world = world;
    this.history = history;
    this.scenario = scenario;
    deal(Kind.QUICK, 20);
    deal(Kind.BACKLOG, 30);
    deal(Kind.FLAKY, 8);
    deal(Kind.SCRAP, 4);
    deal(Kind.REMEMBERED, 4);
    deal(Kind.POISON, 3);
    deal(Kind.SLOW, 2);
    deal(Kind.PERISHABLE, 8);
    deal(Kind.PERISHABLE_LIMITED, 4);
    deal(Kind.EDITED, scenario.lopsidedEdits() ? 40 : 8);
    deal(Kind.SHARING, 6);
    deal(Kind.SHARING_LONG, 2);
    deal(Kind.BEACON, 2);
    if (scenario.denseBacklog()) {
      deck.addAll(Collections.nCopies(3 * deck.size(), Kind.BACKLOG));
    }
  }

  Submission next() {
    Name name = world.chance(scenario.repeatShare()) ? usedName() : null;
    Kind kind = name != null ? name.kind : deck.get(world.random().nextInt(deck.size()));
    if (kind == Kind.BEACON) {
      return beacon();
    }
    if (kind == Kind.EDITED && scenario.lopsidedEdits()) {
      return submit(
          "edited-" + world.random().nextInt(24),
          queueFor(kind),
          kind,
          world.chance(0.3) ? world.random().nextLong(1, 5_000) : 0,
          world.chance(0.3) ? world.random().nextInt(8_000, 12_000) : 0);
    }
    if (kind == Kind.EDITED) {
      int payloadBytes = world.random().nextInt(scenario.payloadBytesMax());
      return submit("edited-" + world.random().nextInt(4), queueFor(kind), kind, 0, payloadBytes);
    }
    String queue = name != null && world.chance(0.6) ? name.queue : queueFor(kind);
    String id = name != null ? name.id : world.chance(0.2) ? "" : newName(queue, kind);
    long delayMillis = world.chance(0.1) ? world.random().nextLong(1, 5_000) : 0;
    int payloadBytes =
        scenario.denseBacklog() && kind == Kind.BACKLOG
            ? world.random().nextInt(5_000, 12_000)
            : world.random().nextInt(scenario.payloadBytesMax());
    return submit(id, queue, kind, delayMillis, payloadBytes);
  }

  private Submission submit(
      String id, String queue, Kind kind, long delayMillis, int payloadBytes) {
    Standing standing = scenario.tenants() && kind != Kind.BEACON ? standingFor(id, kind) : null;
    return history.submit(id, queue, kind, delayMillis, payloadBytes, standing);
  }

  /** Tenants are uneven, and most jobs are normal. An edit cannot change either. */
  private @Nullable Standing standingFor(String id, Kind kind) {
    RandomGenerator random =
        kind == Kind.EDITED ? new SplittableRandom(id.hashCode()) : world.random();
    int tenant = random.nextInt(1 << random.nextInt(8));
    return Standing.of(
        tenant == 1 ? null : "tenant-" + tenant,
        random.nextBoolean() ? Priority.NORMAL : Priority.ALL.get(random.nextInt(3)));
  }

  List<String> minorQueues() {
    return IntStream.range(0, scenario.minorQueues()).mapToObj(Mix::minorQueue).toList();
  }

  Submission beacon() {
    return submit("", BEACONS, Kind.BEACON, 0, 20);
  }

  /** An ID that was used lately, or at any time. */
  @Nullable Name usedId(Predicate<Kind> suitable) {
    Name name = pick();
    return name != null && suitable.test(name.kind) ? name : null;
  }

  private String queueFor(Kind kind) {
    if (kind == Kind.PERISHABLE && world.chance(0.4)) {
      return UNSERVED;
    }
    if (scenario.minorQueues() > 0 && MINOR_KINDS.contains(kind) && world.chance(0.6)) {
      return minorQueue(world.random().nextInt(scenario.minorQueues()));
    }
    return kind != Kind.SLOW && world.chance(0.15) ? POLLED : STREAMED;
  }

  private static String minorQueue(int number) {
    return "minor-" + number;
  }

  private @Nullable Name usedName() {
    Name name = pick();
    return name != null && name.uses++ < USES_PER_ID_MAX ? name : null;
  }

  private @Nullable Name pick() {
    int reach = Math.min(names.size(), List.of(3, 40, names.size()).get(world.random().nextInt(3)));
    return reach == 0 ? null : names.get(names.size() - 1 - world.random().nextInt(reach));
  }

  private String newName(String queue, Kind kind) {
    names.add(new Name((world.chance(0.15) ? LONG_PREFIX : "job-") + names.size(), queue, kind));
    return names.getLast().id;
  }

  private void deal(Kind kind, int cardsMax) {
    deck.addAll(Collections.nCopies(1 + world.random().nextInt(cardsMax), kind));
  }
}
