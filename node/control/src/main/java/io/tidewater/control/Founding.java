package io.tidewater.control;

import io.tidewater.control.ControlMessage.Probe;
import io.tidewater.control.ControlMessage.Probed;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Eras;
import io.tidewater.protocol.MapDelta;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Refusal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out {@code init}: once every seed has denied knowing a cluster, founds the control group.
 * It does the same for a {@link FreshStart}, once no seed has had a map to give.
 */
final class Founding {
  private static final Logger LOG = LoggerFactory.getLogger(Founding.class);
  private static final long PROBE_MILLIS = 100;
  private static final long SEED_WAIT_MILLIS = 5_000;

  /** Many heartbeats, any of which a seed that has the map would answer with it. */
  private static final long MAP_WAIT_MILLIS = 3_000;

  private static final int NODES_MAX = 10_000;

  private static final class Attempt {
    final long id;
    final Link client;
    final ControlRequest.Init request;
    final long deadlineMillis;
    final @Nullable FreshStart fresh;
    final Set<Integer> silentSeeds = new TreeSet<>();
    final Set<Integer> answered = new TreeSet<>();
    long probeAtMillis = Long.MIN_VALUE;
    long foundAtMillis = Long.MIN_VALUE;
    boolean hasGroup;
    boolean proposed;

    Attempt(
        long id,
        Link client,
        ControlRequest.Init request,
        long deadlineMillis,
        @Nullable FreshStart fresh) {
      this.fresh = fresh;
      this.id = id;
      this.client = client;
      this.request = request;
      this.deadlineMillis = deadlineMillis;
    }
  }

  private final Platform platform;
  private final AddressBook book;
  private final MapCache cache;
  private final Replicas replicas;
  private final ClusterMap.Member self;
  private final int format;
  private final IntConsumer invite;
  private @Nullable Attempt attempt;

  /** {@code invite} tells a node that there is now a cluster to join. */
  Founding(
      Platform platform,
      AddressBook book,
      MapCache cache,
      Replicas replicas,
      ClusterMap.Member self,
      int format,
      IntConsumer invite) {
    this.platform = platform;
    this.book = book;
    this.cache = cache;
    this.replicas = replicas;
    this.self = self;
    this.format = format;
    this.invite = invite;
  }

  void start(Link client, ControlRequest.Init request) {
    long id = request.requestId();
    if (request.copies() != 1 && request.copies() != 3 && request.copies() != 5) {
      client.send(
          new Refusal.Rejected(id, "invalid", "copies must be 1, 3 or 5, got " + request.copies()));
    } else if (request.expectedNodes() < 0 || request.expectedNodes() > NODES_MAX) {
      client.send(
          new Refusal.Rejected(
              id,
              "invalid",
              "the number of expected nodes must be from 0 to "
                  + NODES_MAX
                  + ", got "
                  + request.expectedNodes()));
    } else if (attempt != null) {
      client.send(new Refusal.Rejected(id, "init_under_way", "another init has not yet ended"));
    } else if (isTaken()) {
      client.send(
          new Refusal.Rejected(
              id, "already_initialized", "node " + self.id() + " already belongs to a cluster"));
    } else {
      begin(client, request, null);
    }
  }

  /** For an operator who has accepted that the map is lost. */
  void startAfresh(Link client, long requestId, FreshStart fresh) {
    if (attempt != null) {
      client.send(new Refusal.Redirect(requestId, 0, 0));
    } else {
      begin(client, new ControlRequest.Init(requestId, fresh.copies(), fresh.copies()), fresh);
    }
  }

  private void begin(Link client, ControlRequest.Init request, @Nullable FreshStart fresh) {
    long deadlineMillis = platform.clock().monotonicMillis() + SEED_WAIT_MILLIS;
    attempt = new Attempt(platform.random().nextLong(), client, request, deadlineMillis, fresh);
    attempt.silentSeeds.addAll(book.seeds());
  }

  void receive(Probe probe) {
    if (attempt != null
        && (attempt.fresh != null ? !attempt.hasGroup : !attempt.silentSeeds.isEmpty())
        && probe.address().compareTo(self.address()) < 0) {
      // Otherwise each of two inits would leave it to the other.
      refuse(
          attempt, "init_under_way", "the node at " + probe.address() + " is founding a cluster");
    }
    // A seed may be this very node under another name.
    boolean taken = isTaken() && (attempt == null || attempt.id != probe.attempt());
    platform
        .network()
        .send(
            book.aliasOf(probe.address()),
            new Probed(probe.attempt(), probe.seed(), self.address(), taken));
  }

  void receive(Probed answer) {
    if (attempt == null
        || attempt.id != answer.attempt()
        || !attempt.silentSeeds.remove(answer.seed())) {
      return;
    }
    attempt.answered.add(answer.seed());
    // After a lost map every seed has replicas, and one that has the map too sends that.
    if (answer.taken() && attempt.fresh == null) {
      refuse(
          attempt,
          "already_initialized",
          "the node at " + answer.address() + " already belongs to a cluster, or is founding one");
    }
  }

  void tick() {
    ControlMachine control = replicas.control();
    if (attempt == null) {
      if (control != null && cache.isBlank() && book.clusterId() == 0) {
        // An earlier life stopped halfway through an init that nobody else has heard of.
        replicas.remove(ClusterMap.CONTROL_GROUP);
      }
    } else if (cache.version() > 0) {
      if (cache.isKept()) {
        finish(attempt);
      }
    } else if (!attempt.silentSeeds.isEmpty()) {
      probe(attempt);
    } else if (!attempt.hasGroup) {
      foundGroup(attempt);
    } else if (!attempt.proposed && control != null && control.group().canPropose()) {
      attempt.proposed = true;
      propose(attempt, control);
    }
  }

  private void foundGroup(Attempt current) {
    long nowMillis = platform.clock().monotonicMillis();
    if (current.fresh != null && current.foundAtMillis == Long.MIN_VALUE) {
      current.foundAtMillis = nowMillis + MAP_WAIT_MILLIS;
    }
    if (nowMillis < current.foundAtMillis) {
      return;
    }
    if (replicas.control() != null) {
      // What is left of the lost cluster's group, which has given no map.
      replicas.remove(ClusterMap.CONTROL_GROUP);
    } else {
      current.hasGroup = true;
      replicas.foundControl();
    }
  }

  private void propose(Attempt current, ControlMachine control) {
    MapDelta first = firstDelta(current.request);
    if (current.fresh == null) {
      control.propose(first);
      return;
    }
    LOG.warn(
        "The map is lost, so this node founds a new cluster with copies = {} and no policies. The"
            + " old jobs come back as salvaged dead letters",
        current.fresh.copies());
    long version = Eras.firstVersionOf(current.fresh.era());
    control.propose(first.applyTo(ClusterMap.NONE).withVersion(version));
  }

  /**
   * A founder that has yet to apply its first entry must not join another cluster. A node whose map
   * is damaged is past that, and its peers may be able to elect no leader until it has joined.
   */
  boolean mayBeFounder() {
    return replicas.control() != null && ((attempt != null && attempt.hasGroup) || cache.isBlank());
  }

  private boolean isTaken() {
    return attempt != null || book.clusterId() != 0 || !replicas.isEmpty();
  }

  private void probe(Attempt current) {
    long nowMillis = platform.clock().monotonicMillis();
    if (nowMillis >= current.deadlineMillis) {
      refuse(
          current,
          "seed_unreachable",
          "every seed must confirm that it knows no cluster, but there is no answer from "
              + current.silentSeeds.stream()
                  .map(seed -> String.valueOf(book.addressOf(seed)))
                  .collect(Collectors.joining(", ")));
    } else if (nowMillis >= current.probeAtMillis) {
      current.probeAtMillis = nowMillis + PROBE_MILLIS;
      for (int seed : current.silentSeeds) {
        platform.network().send(seed, new Probe(current.id, seed, self.address()));
      }
    }
  }

  private MapDelta firstDelta(ControlRequest.Init request) {
    return new MapDelta(
        platform.random().nextLong(1, Long.MAX_VALUE),
        1,
        format,
        request.copies(),
        List.of(self),
        List.of(self.id()),
        List.of(),
        Map.of(),
        Map.of(),
        List.of(),
        List.of(),
        List.of(),
        request.expectedNodes(),
        List.of(),
        null,
        null,
        null,
        null,
        null,
        null);
  }

  private void finish(Attempt current) {
    if (!current.proposed) {
      refuse(current, "already_initialized", "node " + self.id() + " has joined a cluster");
      return;
    }
    attempt = null;
    LOG.info("Founded cluster {}", Long.toHexString(book.clusterId()));
    current.client.send(
        new ControlReply.Done(current.request.requestId(), book.clusterId(), cache.version()));
    current.answered.forEach(invite::accept);
  }

  private void refuse(Attempt current, String code, String message) {
    attempt = null;
    current.client.send(new Refusal.Rejected(current.request.requestId(), code, message));
  }
}
