package io.tidewater.dispatch;

import io.tidewater.dispatch.Workload.BacklogBound;
import io.tidewater.dispatch.Workload.DownstreamUse;
import io.tidewater.dispatch.Workload.Fleet;
import io.tidewater.dispatch.Workload.Group;
import io.tidewater.dispatch.Workload.Lognormal;
import io.tidewater.dispatch.Workload.SlotShare;
import io.tidewater.dispatch.Workload.Steps;
import io.tidewater.dispatch.Workload.Strain;
import io.tidewater.dispatch.Workload.Wait;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Incidents for the {@link Model}. All but the first exist to catch a policy fitted to it. */
final class Workloads {
  private static final long NODE_MEMORY = 85_000_000;
  private static final Lognormal SHORT = new Lognormal(5, 50, 1_000);

  private Workloads() {}

  /** workloads/brownout.json, with one node's share of the memory. */
  static Workload brownout(double k) {
    Steps rate = new Steps(0, 15_000, 10, 45_000).times(k);
    Set<String> healthy = Set.of("push", "previews", "other");
    Set<String> all = Set.of("push", "previews", "other", "search", "billing", "audit");
    return new Workload(
        "brownout-" + k,
        230,
        (long) (NODE_MEMORY * Math.max(1, k)),
        List.of(
            new Group("push", 200, 1.1, rate.times(0.35), new Lognormal(3, 30, 500), "all"),
            new Group("previews", 300, 1, rate.times(0.1), new Lognormal(40, 800, 5_000), "all")
                .with(0.02, 0),
            new Group("search", 500, 1, rate.times(0.25), SHORT, "db", "all"),
            new Group(
                "billing", 150, 0.8, rate.times(0.049), new Lognormal(20, 200, 2_000), "db", "all"),
            new Group("audit", 50, 0, rate.times(0.001), SHORT, "db", "all").with(0, 0),
            new Group("other", 2_800, 1, rate.times(0.25), new Lognormal(4, 100, 5_000), "all")
                .with(0.002, 0.02)),
        Map.of(
            "db", new Steps(0, 27_000, 30, 2_700, 60, 27_000).times(k),
            "all", new Steps(0, 90_000, 140, 5_000, 170, 90_000).times(k)),
        new Fleet((int) (3_000 * k), 4),
        List.of(
            new Wait(healthy, 30, 60, 99, false, 100),
            new Wait(healthy, 60, 125, 99, false, 100),
            new Wait(healthy, 30, 125, 99, true, 1_000),
            new Wait(Set.of("audit"), 30, 60, 90, false, 10_000),
            new DownstreamUse("db", 32, 60, 0.9),
            new DownstreamUse("db", 63, 77, 0.85),
            new BacklogBound(100, 138, 10_000 * k),
            new DownstreamUse("all", 142, 170, 0.9),
            new BacklogBound(215, 230, 10_000 * k),
            new Wait(all, 215, 230, 99, false, 100)));
  }

  /**
   * The first incident of brownout.json, shortened, on three nodes that pause and read slowly. The
   * queue may get more dispatchers on the way, as it does when it is busiest.
   */
  static Workload strained(double k, int pauseMillisMax, double... widths) {
    Workload brownout = brownout(k);
    Set<String> healthy = Set.of("push", "previews", "other");
    var strain = new Strain(pauseMillisMax, (long) (100_000 / k));
    return new Workload(
        "strained-%s-%d-%s"
            .formatted(k, pauseMillisMax, Arrays.toString(widths).replaceAll("\\.0|[^0-9.,]", "")),
        50,
        (long) (NODE_MEMORY * k),
        brownout.groups(),
        Map.of(
            "db",
            new Steps(0, 27_000, 15, 2_700, 30, 27_000).times(k),
            "all",
            Steps.of(90_000 * k)),
        brownout.fleet().onThreeNodes(new Steps(widths), strain),
        List.of(
            new Wait(healthy, 15, 30, 99, false, 100),
            new Wait(healthy, 30, 50, 99, false, 100),
            new Wait(healthy, 15, 50, 99, true, 1_000),
            new Wait(Set.of("audit"), 15, 30, 90, false, 10_000),
            new DownstreamUse("db", 17, 30, 0.9),
            new DownstreamUse("db", 33, 38, 0.85),
            new BacklogBound(48, 50, 10_000 * k + 45 * k * pauseMillisMax)));
  }

  /** The database falls to the given share of what is asked of it, for the given seconds. */
  private static Workload slowDatabase(
      String name, double share, int from, int to, Group healthy, Fleet fleet, double maxMillis) {
    return new Workload(
        name,
        to + 25,
        NODE_MEMORY,
        List.of(healthy, new Group("stored", 300, 0.9, Steps.of(1_500), SHORT, "db")),
        Map.of("db", new Steps(0, 6_000, from, 1_500 * share, to, 6_000)),
        fleet,
        List.of(
            new Wait(Set.of("healthy"), from, to + 20, 99, false, maxMillis),
            new Wait(Set.of("healthy"), from, to + 20, 99, true, 10 * maxMillis),
            new DownstreamUse("db", from + 2, to, 0.9),
            new BacklogBound(to + 20, to + 25, 2_000)));
  }

  private static Group healthy(double rate, Lognormal handler) {
    return new Group("healthy", 100, 1.1, Steps.of(rate), handler);
  }

  /** Nothing comes back from the database, so no slot that it takes is ever freed. */
  static Workload stall() {
    return slowDatabase("stall", 0.001, 20, 40, healthy(3_000, SHORT), new Fleet(250, 8), 100);
  }

  /** The slots fill so slowly that the growth could pass for normal. */
  static Workload creep() {
    Group healthy = healthy(3_000, new Lognormal(30, 300, 2_000));
    return slowDatabase("creep", 0.95, 10, 70, healthy, new Fleet(250, 8), 100);
  }

  /** The dispatcher starts in the middle of the incident, and has no past to go by. */
  static Workload coldStart() {
    Group healthy = healthy(3_000, new Lognormal(30, 300, 2_000));
    return slowDatabase("cold-start", 0.2, 0, 30, healthy, new Fleet(250, 8), 100);
  }

  /** Healthy jobs take a second, longer than the sick ones at first, and fill 40% of the fleet. */
  static Workload longHealthy() {
    Group healthy = healthy(700, new Lognormal(1_000, 3_000, 10_000));
    return slowDatabase("long-healthy", 0.2, 30, 60, healthy, new Fleet(250, 8), 100);
  }

  /** Healthy types fill 70% of the fleet. */
  static Workload busyFleet() {
    Group healthy = healthy(6_000, new Lognormal(30, 300, 2_000));
    return slowDatabase("busy-fleet", 0.2, 30, 50, healthy, new Fleet(50, 8), 100);
  }

  static Workload pollers(int batch) {
    var fleet = new Fleet(400 / batch, batch, true, 1);
    return slowDatabase("pollers-" + batch, 0.1, 10, 30, healthy(1_000, SHORT), fleet, 250);
  }

  /** Healthy jobs come in bursts, between which the workers that they need look spare. */
  static Workload bursty(boolean polls) {
    var handler = new Lognormal(5, 6, 7);
    return new Workload(
        polls ? "bursty-pollers" : "bursty",
        100,
        NODE_MEMORY,
        List.of(
            new Group("healthy", 4_000, 1, Steps.of(1_340), handler)
                .inBurstsEvery(polls ? 20 : 200),
            new Group("slow", 4, 2, Steps.of(160), handler).slowedBy(new Steps(0, 1, 10, 180))),
        Map.of(),
        new Fleet(120, 1, polls, 1),
        List.of(
            new Wait(Set.of("healthy"), 10, 100, 99, false, 100),
            new SlotShare("slow", 15, 100, 0.4)));
  }

  /** One type dumps far more than the fleet can run, among types that keep up. */
  static Workload burst() {
    var dump = new Steps(0, 5, 10, 20_000, 15, 5);
    return new Workload(
        "burst",
        40,
        NODE_MEMORY,
        List.of(
            healthy(2_000, SHORT),
            new Group("bulk", 1, 0, dump, new Lognormal(2_000, 4_000, 9_000))),
        Map.of(),
        new Fleet(250, 8),
        List.of(
            new Wait(Set.of("healthy"), 10, 40, 99, false, 100),
            new SlotShare("bulk", 12, 40, 0.9)));
  }

  /**
   * workloads/long-jobs.json: twice their usual slots is enough for long jobs to fill the fleet.
   */
  static Workload longJobs(int slots) {
    var rate = new Steps(0, 100, 15, 400, 25, 50).times(slots / 1_200.0);
    return new Workload(
        "long-jobs-" + slots,
        50,
        16_000_000,
        List.of(
            new Group("quick", 200, 0.7, Steps.of(4.0 * slots), new Lognormal(4, 40, 300)),
            new Group("transcode", 20, 1, rate, new Lognormal(5_000, 9_000, 8_000))),
        Map.of(),
        new Fleet(slots / 8, 8),
        List.of(
            new Wait(Set.of("quick"), 5, 50, 99, false, 100),
            new Wait(Set.of("transcode"), 8, 14, 99, false, 500),
            new SlotShare("transcode", 20, 28, 0.75)));
  }

  /**
   * workloads/resize.json: little memory, slow reads, a downstream that is slow from the start, and
   * a second dispatcher that knows nothing of it.
   */
  static Workload takeover(int pauseMillisMax) {
    var rate = new Steps(0, 1_000, 3, 4_000);
    var strain = new Strain(pauseMillisMax, 3 * Nanos.MILLI);
    return new Workload(
        "takeover-" + pauseMillisMax,
        60,
        8_000_000,
        List.of(
            new Group("chat", 300, 1.1, rate.times(0.745), new Lognormal(2, 20, 200)),
            new Group("indexing", 100, 0.8, rate.times(0.25), SHORT, "index"),
            new Group("exports", 5, 0, rate.times(0.005), new Lognormal(3_000, 5_000, 5_000))),
        Map.of("index", new Steps(0, 100, 25, 900)),
        new Fleet(100, 6, false, new Steps(0, 1, 28, 2), 12, strain),
        List.of(
            new Wait(Set.of("chat"), 0, 10, 99, false, 100 + pauseMillisMax),
            new Wait(Set.of("chat"), 10, 60, 99, false, 100 + pauseMillisMax),
            new DownstreamUse("index", 30, 60, 0.9)));
  }

  /**
   * A lasting backlog whose jobs were always this slow, on nodes that pause for long. Once the
   * queue has widened, its types hold no more slots at the first dispatcher than they used to.
   */
  static Workload standing(double k) {
    var rate = new Steps(0, 15_000, 10, 45_000).times(k);
    var handler = new Lognormal(3, 30, 300);
    return new Workload(
        "standing-" + k,
        60,
        (long) (256_000_000 * k),
        List.of(
            new Group("live", 3_500, 1, rate.times(0.67), handler).withPayloads(128, 384),
            new Group("behind", 500, 1, rate.times(0.33), new Lognormal(380, 450, 480))
                .withPayloads(128, 384)),
        Map.of(),
        new Fleet((int) (150 * k), 40)
            .onThreeNodes(new Steps(0, 1, 15, 3), new Strain(500, 500, (long) (20_000 / k))),
        List.of(
            new Wait(Set.of("live"), 20, 60, 99, false, 500),
            new Wait(Set.of("live"), 20, 60, 100, false, 1_500),
            new SlotShare("behind", 20, 60, 0.6)));
  }

  /** workloads/many-types.json: each of three dispatchers has more slow types to try than slots. */
  static Workload manyTypes(double k) {
    Steps rate = new Steps(0, 15_000, 4, 45_000).times(k);
    int types = (int) (1_000 * k);
    Set<String> healthy = Set.of("push", "previews", "other");
    return new Workload(
        "many-types-" + k,
        22,
        NODE_MEMORY,
        List.of(
            new Group("push", 2 * types, 1.1, rate.times(0.35), new Lognormal(3, 30, 500)),
            new Group("previews", 3 * types, 1, rate.times(0.1), new Lognormal(40, 800, 5_000)),
            new Group("search", 5 * types, 1, rate.times(0.25), SHORT, "db"),
            new Group(
                "billing", 2 * types, 0.8, rate.times(0.05), new Lognormal(20, 200, 2_000), "db"),
            new Group("other", 28 * types, 1, rate.times(0.25), new Lognormal(4, 100, 5_000))),
        Map.of("db", new Steps(0, 27_000, 10, 2_700, 20, 27_000).times(k)),
        new Fleet(3 * types, 4).onThreeNodes(new Steps(0, 1, 7, 3), Strain.NONE),
        List.of(
            new Wait(healthy, 10, 20, 99, false, 100),
            new Wait(healthy, 10, 22, 99, true, 10_000),
            new DownstreamUse("db", 12, 20, 0.9)));
  }

  /** The same in a large cluster, where each dispatcher has a ninth of the slots. */
  static Workload manyTypesOnNine(double k) {
    Workload many = manyTypes(k);
    var width = new Steps(0, 3, 5, 9);
    return many.with(
        "many-types-on-nine-" + k,
        new Fleet(many.fleet().workers(), 4, false, width, 18, Strain.NONE));
  }

  /**
   * As retries do in workloads/retry-storm.json, types that are each within bounds fill the fleet.
   */
  static Workload swelling() {
    var rate = new Steps(0, 7_000, 12, 13_000, 20, 7_000);
    return new Workload(
        "swelling",
        30,
        32_000_000,
        List.of(
            new Group("healthy", 1_000, 1, Steps.of(3_000), new Lognormal(3, 30, 300)),
            new Group("webhooks", 400, 0.9, rate.times(0.5), new Lognormal(60, 400, 2_000))),
        Map.of(),
        new Fleet(120, 4),
        List.of(
            new Wait(Set.of("healthy"), 5, 30, 99, false, 100),
            new Wait(Set.of("healthy"), 5, 30, 99, true, 1_000),
            new SlotShare("webhooks", 14, 20, 0.7)));
  }

  /**
   * chaos/failover.json with a rare type whose jobs outlast the run. The backlog's jobs are quick
   * beside those, and take no longer than ever.
   */
  static Workload rareAndLong() {
    var rate = new Steps(0, 1_500, 10, 4_500);
    var handler = new Lognormal(3, 30, 300);
    return new Workload(
        "rare-and-long",
        200,
        NODE_MEMORY,
        List.of(
            new Group("live", 350, 1, rate.times(0.67), handler).withPayloads(128, 384),
            new Group("behind", 500, 1, rate.times(0.33), handler, "db").withPayloads(128, 384),
            new Group("long", 1, 0, Steps.of(0.15), new Lognormal(900_000, 900_001, 900_000))),
        Map.of("db", new Steps(0, 150, 30, 1_485)),
        new Fleet(15, 40),
        List.of(
            new Wait(Set.of("live"), 10, 200, 99, false, 100),
            new Wait(Set.of("long"), 0, 35, 100, false, 60_000),
            new Wait(Set.of("long"), 35, 195, 100, false, 5_000),
            new DownstreamUse("db", 35, 200, 0.9)));
  }

  /** workloads/tails.json: a dispatcher that knows nothing joins beside a deep, slow backlog. */
  static Workload newcomer() {
    return new Workload(
        "newcomer",
        32,
        42_000_000,
        List.of(
            new Group("healthy", 2_500, 1, Steps.of(10_000), new Lognormal(4, 50, 1_000))
                .with(0.002, 0.02),
            new Group("stored", 1_500, 1, Steps.of(10_000), SHORT, "db")),
        Map.of("db", new Steps(0, 25_000, 5, 1_000)),
        new Fleet(200, 24).onThreeNodes(new Steps(0, 2, 22, 3), Strain.NONE),
        List.of(
            new Wait(Set.of("healthy"), 22, 32, 99, false, 250),
            new Wait(Set.of("healthy"), 22, 32, 100, false, 1_000),
            new DownstreamUse("db", 22, 32, 0.9)));
  }

  /** The same where slow jobs hold nearly all the slots, as in chaos/failover.json. */
  static Workload newcomerInFullFleet() {
    var rate = new Steps(0, 5_000, 10, 15_000);
    var handler = new Lognormal(3, 30, 300);
    return new Workload(
        "newcomer-in-full-fleet",
        20,
        NODE_MEMORY,
        List.of(
            new Group("healthy", 3_500, 1, rate.times(2), handler).withPayloads(128, 384),
            new Group("stored", 500, 1, rate, handler, "db").withPayloads(128, 384)),
        Map.of("db", Steps.of(1_500)),
        new Fleet(240, 25).onThreeNodes(new Steps(0, 1, 13, 3), Strain.NONE),
        List.of(
            new Wait(Set.of("healthy"), 13, 20, 99, false, 250),
            new Wait(Set.of("healthy"), 13, 20, 100, false, 1_000),
            new DownstreamUse("db", 13, 20, 0.9)));
  }

  /** Two backlogs, one with jobs a hundred times as long as the other's. */
  static Workload twoBacklogs() {
    return new Workload(
        "two-backlogs",
        20,
        NODE_MEMORY,
        List.of(
            new Group("short", 1, 0, Steps.of(20_000), new Lognormal(10, 20, 50)),
            new Group("long", 1, 0, Steps.of(500), new Lognormal(1_000, 2_000, 5_000))),
        Map.of(),
        new Fleet(25, 8),
        List.of(new SlotShare("short", 8, 20, 0.42), new SlotShare("long", 8, 20, 0.42)));
  }

  /** A lone backlog whose jobs take longer the more of them run, though more do get done. */
  static Workload loneBacklog() {
    var rate = Steps.of(3_000);
    return new Workload(
        "lone-backlog",
        30,
        NODE_MEMORY,
        List.of(new Group("bulk", 20, 1, rate, new Lognormal(200, 4_000, 20_000))),
        Map.of(),
        new Fleet(100, 8),
        List.of(new SlotShare("bulk", 5, 30, 0.92)));
  }

  /** workloads/shifting.json: the hot types keep changing, and two databases go slow in turn. */
  static Workload shifting(double k) {
    Steps rate = new Steps(0, 4_000, 3, 12_000).times(k);
    var handler = new Lognormal(4, 40, 400);
    return new Workload(
        "shifting-" + k,
        60,
        21_000_000,
        List.of(
            new Group("plain", 1_500, 1.4, rate.times(0.4), handler).reshuffledEvery(7),
            new Group("east", 700, 1.4, rate.times(0.3), handler, "east").reshuffledEvery(7),
            new Group("west", 700, 0.3, rate.times(0.3), handler, "west").reshuffledEvery(7)),
        Map.of(
            "east", new Steps(0, 12_000, 8, 800, 14, 12_000, 32, 800, 38, 12_000).times(k),
            "west", new Steps(0, 12_000, 20, 800, 26, 12_000, 44, 800, 50, 12_000).times(k)),
        new Fleet((int) (1_000 * k), 1),
        List.of(
            new Wait(Set.of("plain"), 5, 60, 99, false, 100),
            new Wait(Set.of("west"), 8, 19, 99, false, 250),
            new Wait(Set.of("east"), 20, 31, 99, false, 250),
            new DownstreamUse("east", 33, 38, 0.9),
            new DownstreamUse("west", 45, 50, 0.9),
            new BacklogBound(56, 60, 1_000 * k)));
  }

  /** The slow types' jobs are so large that a few of them fill the memory. */
  static Workload mixedSizes() {
    return new Workload(
        "mixed-sizes",
        45,
        16_000_000,
        List.of(
            new Group("tiny", 300, 1, Steps.of(2_400), SHORT).withPayloads(64, 256),
            new Group("documents", 50, 1, Steps.of(570), SHORT).withPayloads(8_000, 64_000),
            new Group("media", 8, 0.5, Steps.of(30), new Lognormal(50, 300, 2_000), "store")
                .withPayloads(400_000, 1 << 20)),
        Map.of("store", new Steps(0, 75, 12, 7.5, 24, 75)),
        new Fleet(25, 8),
        List.of(
            new Wait(Set.of("tiny", "documents"), 5, 45, 99, false, 100),
            new DownstreamUse("store", 14, 24, 0.9),
            new DownstreamUse("store", 25, 29, 0.8)));
  }

  /** workloads/smoke.json without its crash, and held to a stricter wait. */
  static Workload smoke() {
    return new Workload(
        "smoke",
        20,
        8_000_000,
        List.of(
            new Group("fast", 30, 1, Steps.of(350), new Lognormal(2, 20, 200)).with(0.01, 0.05),
            new Group("stored", 10, 1, Steps.of(150), SHORT, "db")),
        Map.of("db", new Steps(0, 400, 6, 40, 10, 400)),
        new Fleet(20, 8),
        List.of(new Wait(Set.of("fast"), 3, 20, 99, false, 100), new BacklogBound(18, 20, 200)));
  }

  static List<Workload> small() {
    return List.of(
        brownout(0.02),
        smoke(),
        bursty(true),
        bursty(false),
        shifting(1),
        mixedSizes(),
        mixedSizes()
            .withMemory("mixed-sizes-8MB", 8_000_000)
            .with("mixed-sizes-tight", new Fleet(10, 6)),
        stall(),
        creep(),
        coldStart(),
        longHealthy(),
        busyFleet(),
        burst(),
        swelling(),
        manyTypes(0.2),
        takeover(0),
        takeover(600),
        longJobs(1_200),
        longJobs(80),
        twoBacklogs(),
        rareAndLong(),
        newcomer(),
        newcomerInFullFleet(),
        manyTypesOnNine(0.3),
        loneBacklog(),
        pollers(1),
        pollers(10),
        strained(0.2, 0, 0, 2, 31, 3),
        coldStart().with("cold-start-wide", new Fleet(250, 8, false, 3)),
        coldStart().withMemory("cold-start-8MB", 8_000_000));
  }

  static List<Workload> large() {
    return List.of(
        shifting(0.3),
        manyTypes(1),
        standing(1),
        brownout(0.1),
        brownout(1),
        brownout(1).with("brownout-wide", new Fleet(3_000, 4, false, 3)),
        strained(1, 0, 0, 1),
        strained(1, 300, 0, 1),
        strained(1, 0, 0, 1, 33, 2),
        strained(1, 300, 0, 1, 33, 2),
        strained(1, 300, 0, 1, 20, 3),
        strained(1, 300, 0, 1, 31, 2, 34, 3),
        strained(1, 300, 0, 2, 31, 3),
        strained(1, 300, 0, 2),
        strained(1, 300, 0, 3),
        brownout(3));
  }
}
