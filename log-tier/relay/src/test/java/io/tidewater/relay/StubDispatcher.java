package io.tidewater.relay;

import io.tidewater.platform.Platform;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.RelayMessage.Demand;
import io.tidewater.protocol.message.RelayMessage.Feed;
import io.tidewater.protocol.message.RelayMessage.Held;
import io.tidewater.protocol.message.RelayMessage.ListCursor;
import io.tidewater.protocol.message.RelayMessage.ListTypes;
import io.tidewater.protocol.message.RelayMessage.Pull;
import io.tidewater.protocol.message.RelayMessage.Relayed;
import io.tidewater.world.Program;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps its rounds open and holds whatever it is sent. It asks only for what a test tells it to.
 */
final class StubDispatcher implements Program {
  private static final class Round {
    final long number;
    final int shard;
    long demands;
    long feeds;

    Round(int shard, long number) {
      this.shard = shard;
      this.number = number;
    }
  }

  final List<Message> messages = new ArrayList<>();
  final Set<TypeName> waiting = new LinkedHashSet<>();
  final Set<TypeName> listed = new LinkedHashSet<>();
  final List<String> jobIds = new ArrayList<>();
  final List<JobKey> keys = new ArrayList<>();
  long creditBytes;
  long lastLeaseId = 1L << 40;
  boolean toldToRelist;

  private final Platform platform;
  private final Map<Integer, Round> rounds = new TreeMap<>();
  private final Map<Integer, List<Held>> held = new TreeMap<>();
  private final Map<Long, ListTypes> lists = new LinkedHashMap<>();
  private long lastListId;
  private long startsUntilMillis;

  StubDispatcher(Platform platform) {
    this.platform = platform;
  }

  boolean hasOpenRound() {
    return !rounds.isEmpty();
  }

  long millisLeftToStart() {
    return startsUntilMillis - platform.clock().monotonicMillis();
  }

  void pull(List<TypeName> names) {
    send(names.stream().map(name -> new Pull(name, 100, 1 << 20, false)).toList());
  }

  void send(List<Pull> pulls) {
    rounds.values().forEach(round -> demand(round, 0, pulls, List.of()));
  }

  void report(int shard, List<RelayMessage.Report> reports) {
    Round round = Objects.requireNonNull(rounds.get(shard));
    platform
        .network()
        .send(
            RelayRig.LOG_NODE,
            new Demand(
                shard,
                round.number,
                ++round.demands,
                renewal(),
                0,
                List.of(),
                new long[0],
                reports,
                List.of(),
                List.of(),
                null,
                null));
  }

  void reopen() {
    rounds
        .values()
        .forEach(round ->
            platform
                .network()
                .send(RelayRig.LOG_NODE, new RelayMessage.Reopen(round.shard, round.number)));
  }

  void grant(long bytes) {
    rounds.values().forEach(round -> demand(round, bytes, List.of(), List.of()));
  }

  /** As if it had reported on them, and never heard the verdict. */
  void holdAlso(StubDispatcher other) {
    other.held.forEach((shard, jobs) -> held.put(shard, new ArrayList<>(jobs)));
  }

  void giveAllBack() {
    for (Round round : rounds.values()) {
      demand(
          round,
          0,
          List.of(),
          List.of(),
          heldOf(round).stream().mapToLong(Held::sequence).toArray());
      heldOf(round).clear();
    }
  }

  /** It asks for page after page, into {@link #listed}. */
  void list(String queue, List<String> types) {
    rounds
        .values()
        .forEach(
            round -> list(round, new ListTypes(++lastListId, queue, types, ListCursor.START, 64)));
  }

  private void list(Round round, ListTypes request) {
    lists.put(request.id(), request);
    demand(round, 0, List.of(), List.of(request));
  }

  @Override
  public void receive(int from, Message message) {
    messages.add(message);
    switch (message) {
      case RelayMessage.Open open -> {
        Round round = new Round(open.shard(), open.round());
        rounds.put(open.shard(), round);
        platform
            .network()
            .send(
                from,
                new RelayMessage.Opened(
                    open.shard(),
                    open.round(),
                    renewal(),
                    List.copyOf(heldOf(round)),
                    Long.MAX_VALUE,
                    lastLeaseId));
        demand(round, creditBytes, List.of(), List.of());
      }
      case RelayMessage.Close close -> rounds.remove(close.shard());
      case RelayMessage.RelayHeartbeat heartbeat -> {
        heartbeat.beats().forEach(beat -> startsUntilMillis = beat.startsUntilMillis());
        rounds.values().forEach(round -> demand(round, 0, List.of(), List.of()));
      }
      case Feed feed when rounds.containsKey(feed.shard()) -> take(rounds.get(feed.shard()), feed);
      default -> {}
    }
  }

  private void take(Round round, Feed feed) {
    round.feeds = feed.number();
    startsUntilMillis = feed.startsUntilMillis();
    toldToRelist |= feed.relist();
    feed.emptied().forEach(waiting::remove);
    feed.waiting().forEach(type -> waiting.add(type.name()));
    feed.fresh().forEach(job -> hold(round, job));
    feed.pulled().forEach(pulled -> pulled.jobs().forEach(job -> hold(round, job)));
    if (feed.recall()) {
      heldOf(round).clear();
    }
    for (RelayMessage.Listed page : feed.listed()) {
      page.waiting().forEach(type -> listed.add(type.name()));
      ListTypes asked = lists.remove(page.id());
      if (asked != null && page.next() != null) {
        list(
            round,
            new ListTypes(++lastListId, asked.queue(), List.of(), page.next(), asked.count()));
      }
    }
    demand(round, 0, List.of(), List.of());
  }

  private RelayMessage.Renewal renewal() {
    return new RelayMessage.Renewal(platform.clock().monotonicMillis(), false);
  }

  private void hold(Round round, Relayed job) {
    jobIds.add(job.job().id());
    keys.add(job.key());
    heldOf(round)
        .add(new Held(job.key().sequence(), new TypeName(job.job().queue(), job.job().type())));
  }

  private List<Held> heldOf(Round round) {
    return held.computeIfAbsent(round.shard, _ -> new ArrayList<>());
  }

  private void demand(
      Round round, long credit, List<Pull> pulls, List<ListTypes> asks, long... returned) {
    platform
        .network()
        .send(
            RelayRig.LOG_NODE,
            new Demand(
                round.shard,
                round.number,
                ++round.demands,
                renewal(),
                credit,
                List.of(),
                returned,
                List.of(),
                pulls,
                asks,
                round.feeds,
                null));
  }
}
