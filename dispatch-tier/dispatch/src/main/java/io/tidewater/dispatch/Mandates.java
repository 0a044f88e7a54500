package io.tidewater.dispatch;

import io.tidewater.platform.Network;
import io.tidewater.protocol.message.DispatchMessage.Backing;
import io.tidewater.protocol.message.DispatchMessage.PermitsWanted;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides which of a wide queue's first two dispatchers issues its permits: the one that a majority
 * backs. A voter backs one at a time, and for longer than that one's permits can last, so the
 * second takes over from a silent first within a second, and a partition never makes two issuers.
 */
final class Mandates {
  private static final long CANVASS_EVERY = 2 * Permits.TERM;

  /** From the canvass that a majority answered. */
  private static final long ISSUES_FOR = 3 * CANVASS_EVERY;

  private static final long BACKS_FOR = ISSUES_FOR + Permits.VALID;

  /** Every dispatcher has by then said what it started under an earlier issuer. */
  private static final long LISTENS_FOR = Permits.VALID + Permits.TERM;

  /** An idle limited type costs nothing after this. */
  private static final long LINGERS = 3 * Nanos.SECOND;

  /** One queue's state, as a voter and as a candidate. */
  static final class Mandate {
    private int backed;
    private long backedAt = Nanos.NEVER;
    private long firstSpokeAt;
    private long wantedAt = Nanos.NEVER;
    private long number;
    private long canvassedAt = Nanos.NEVER;
    private int backers;
    private long wonAt = Nanos.NEVER;
    private long heldSince;
    private final Set<Integer> answered = new HashSet<>();

    private Mandate(long now) {
      firstSpokeAt = now;
    }
  }

  private final int self;
  private final Network network;
  private final Catalog catalog;
  private final Set<JobQueue> queues = new LinkedHashSet<>();

  /** A node of an earlier release never answers, and asks only the first for permits. */
  private final Set<Integer> knownToVote = new HashSet<>();

  private long lastNumber;

  Mandates(int self, Network network, Catalog catalog, long firstNumber) {
    this.self = self;
    this.network = network;
    this.catalog = catalog;
    this.lastNumber = firstNumber;
  }

  /** Notes that permits are wanted here, and returns whether they may be issued. */
  boolean mayIssue(JobQueue queue, long now) {
    Mandate mandate = mandateOf(queue, now);
    mandate.wantedAt = now;
    return now - mandate.wonAt < ISSUES_FOR
        && now - mandate.heldSince >= LISTENS_FOR
        && !yieldsToFirst(self, queue, now);
  }

  /** The node has answered a request for permits. */
  void issuerSpoke(int from, JobQueue queue, long now) {
    if (from == queue.peers.first() && queue.mandate != null) {
      queue.mandate.firstSpokeAt = now;
    }
  }

  void canvassed(int from, PermitsWanted canvass, long now) {
    knownToVote.add(from);
    JobQueue queue = catalog.queue(canvass.queue());
    if (queue == null) {
      return;
    }
    Mandate mandate = mandateOf(queue, now);
    issuerSpoke(from, queue, now);
    // Just after a restart, it may have backed another and forgotten.
    boolean free =
        (from == mandate.backed || now - mandate.backedAt > BACKS_FOR) && now > BACKS_FOR;
    boolean backs = free && !yieldsToFirst(from, queue, now);
    if (backs) {
      mandate.backed = from;
      mandate.backedAt = now;
    }
    network.send(from, new Backing(queue.name, canvass.number(), backs));
  }

  void receive(int from, Backing backing) {
    knownToVote.add(from);
    JobQueue queue = catalog.find(backing.queue());
    Mandate mandate = queue == null ? null : queue.mandate;
    if (queue != null
        && mandate != null
        && mandate.number == backing.number()
        && queue.peers.voters().contains(from)
        && mandate.answered.add(from)) {
      mandate.backers += backing.backs() ? 1 : 0;
      count(queue, mandate);
    }
  }

  void tick(long now) {
    queues.removeIf(queue -> !tend(queue, mandateOf(queue, now), now));
  }

  /** Returns false once the mandate is forgotten. */
  private boolean tend(JobQueue queue, Mandate mandate, long now) {
    boolean wanted = now - mandate.wantedAt < LINGERS;
    if (wanted && now - mandate.canvassedAt >= CANVASS_EVERY && !yieldsToFirst(self, queue, now)) {
      mandate.number = ++lastNumber;
      mandate.canvassedAt = now;
      mandate.backers = 0;
      mandate.answered.clear();
      var canvass = new PermitsWanted(queue.name, mandate.number, List.of());
      queue.peers.voters().forEach(voter -> network.send(voter, canvass));
    }
    if (!wanted && now - Math.max(mandate.backedAt, mandate.firstSpokeAt) > BACKS_FOR) {
      queue.mandate = null;
    }
    return queue.mandate != null;
  }

  private void count(JobQueue queue, Mandate mandate) {
    List<Integer> voters = queue.peers.voters();
    long backers = mandate.backers;
    boolean isFirst = queue.peers.first() == self;
    if (isFirst && queue.peers.mayBeOld()) {
      backers +=
          voters.stream()
              .filter(node -> !knownToVote.contains(node) && !network.isBroken(node))
              .count();
    }
    if (2 * backers + (isFirst ? 1 : 0) > voters.size()) {
      if (mandate.canvassedAt - mandate.wonAt > ISSUES_FOR) {
        mandate.heldSince = mandate.canvassedAt;
      }
      mandate.wonAt = mandate.canvassedAt;
    }
  }

  private boolean yieldsToFirst(int candidate, JobQueue queue, long now) {
    return candidate != queue.peers.first()
        && now - mandateOf(queue, now).firstSpokeAt < ISSUES_FOR;
  }

  private Mandate mandateOf(JobQueue queue, long now) {
    Mandate mandate = queue.mandate;
    if (mandate == null) {
      mandate = new Mandate(now);
      queue.mandate = mandate;
      queues.add(queue);
    }
    return mandate;
  }
}
