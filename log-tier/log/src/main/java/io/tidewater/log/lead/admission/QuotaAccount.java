package io.tidewater.log.lead.admission;

import io.tidewater.consensus.Group;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.admission.QueueQuotas.Verdict;
import io.tidewater.log.quota.Divider;
import io.tidewater.log.quota.Grant;
import io.tidewater.log.quota.Holding;
import io.tidewater.log.quota.QuotaMessage;
import io.tidewater.log.quota.Surrender;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Allowance;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Topology;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of one queue's quota. It admits what fits its logged {@link Allowance}. For any
 * other job it asks the queue's home to divide the quota anew, and refuses only on the home's word.
 */
final class QuotaAccount {
  /** The home's word that the queue is full holds this long, so that a flood seldom waits. */
  private static final long FULL_MILLIS = 100;

  /** After this long some shard is taken to be silent, and jobs no longer wait. */
  private static final long WAIT_MILLIS = 1_000;

  /** A grant that comes later than this after its report says nothing of how full the queue is. */
  private static final long REPORT_LASTS_MILLIS = 3_000;

  private static final long REVIEW_MILLIS = 200;

  /** An {@link Exchange} may take a full queue this fraction further. */
  private static final int RESERVE_DIVISOR = 8;

  /** What a shard's accounts share. */
  record Shard(
      int id,
      Group group,
      ShardStore store,
      Proposals proposals,
      Platform platform,
      Supplier<Hashes> hashes,
      Supplier<Topology> topology) {}

  private record Admitted(long sequence, int bytes) {}

  private record Report(long pass, long ticket, long atMillis, @Nullable Surrender surrender) {}

  private final String queue;
  private final Shard shard;
  private final ArrayDeque<Admitted> unapplied = new ArrayDeque<>();
  private final Map<String, Integer> wantedById = new HashMap<>();
  private final List<Runnable> waiting = new ArrayList<>();
  private @Nullable Report lastReport;
  private Grant.Room room = Grant.Room.ENOUGH;
  private long quotaBytes;
  private long unappliedBytes;
  private long reportedOrAdmittedBytes;

  /** The least that the shard has held, when it needed its reserve, since the queue had room. */
  private long reserveFromBytes = Long.MAX_VALUE;

  private boolean gotLastBytes;
  private boolean isAsking;
  private boolean isUnanswered;
  private long askedAtMillis;
  private long askAgainAtMillis;
  private long grantedAtMillis = Long.MIN_VALUE / 2;
  private long refusedAtMillis = Long.MIN_VALUE / 2;

  QuotaAccount(String queue, long quotaBytes, Shard shard) {
    this.queue = queue;
    this.quotaBytes = quotaBytes;
    this.shard = shard;
  }

  void setQuota(long bytes) {
    if (bytes != quotaBytes) {
      quotaBytes = bytes;
      reserveFromBytes = Long.MAX_VALUE;
      lastReport = null;
      isUnanswered = false;
      room = Grant.Room.ENOUGH;
      endAsking();
    }
  }

  /** An admitted job must be the next that is added. */
  Verdict take(String id, int bytes) {
    Verdict verdict = considerBytes(id, bytes);
    if (verdict == Verdict.ADMITTED) {
      admit(bytes);
    }
    return verdict;
  }

  /** For the job that is added next. */
  void admit(int bytes) {
    unapplied.add(new Admitted(shard.proposals.nextSequence(), bytes));
    unappliedBytes += bytes;
    reportedOrAdmittedBytes += bytes;
  }

  /** It leaves the room to {@link #admit}. */
  Verdict consider(String id, Exchange exchange) {
    if (!exchange.grows()) {
      return Verdict.ADMITTED;
    }
    Verdict verdict = considerBytes(id, Math.toIntExact(exchange.addedBytes()));
    boolean lacksRoom = verdict == Verdict.REFUSED || verdict == Verdict.UNKNOWN;
    return lacksRoom && hasReserve(exchange.reserveShare()) ? Verdict.ADMITTED : verdict;
  }

  private boolean hasReserve(double share) {
    OptionalLong held = heldBytes();
    if (held.isEmpty()) {
      return false;
    }
    reserveFromBytes = Math.min(reserveFromBytes, held.getAsLong());
    long reserveBytes = quotaBytes / RESERVE_DIVISOR / shard.topology.get().shards().size();
    return held.getAsLong() - reserveFromBytes < share * reserveBytes;
  }

  /** Like {@link #take}, but it takes no room. */
  Verdict considerBytes(String id, int bytes) {
    Verdict verdict = judge(bytes);
    switch (verdict) {
      case ADMITTED -> {}
      case REFUSED -> refusedAtMillis = now();
      case WAITS -> {
        wantedById.putIfAbsent(id, bytes);
        ask();
      }
      case UNKNOWN -> ask();
    }
    return verdict;
  }

  private Verdict judge(int bytes) {
    OptionalLong held = heldBytes();
    if (held.isPresent() && wantedById.isEmpty()) {
      long roomBytes = allowedBytes() - held.getAsLong();
      if (roomBytes >= (room == Grant.Room.VERY_LAST ? 1 : bytes)) {
        return Verdict.ADMITTED;
      }
      if (room == Grant.Room.NONE && now() - grantedAtMillis < FULL_MILLIS) {
        return Verdict.REFUSED;
      }
    }
    return isUnanswered ? Verdict.UNKNOWN : Verdict.WAITS;
  }

  void await(Runnable retry) {
    waiting.add(retry);
  }

  boolean isFull() {
    Allowance.Basis basis = allowance().basis();
    return now() - refusedAtMillis < Admission.REFUSING_MILLIS
        || (basis != null && basis.queueBytes() >= quotaBytes);
  }

  void receive(int from, QuotaMessage.CountBytes request) {
    OptionalLong held = heldBytes();
    if (request.quotaBytes() != quotaBytes || held.isEmpty()) {
      return;
    }
    Surrender voided = surrender();
    long allowed = request.recall().leaves(allowedBytes(), held.getAsLong() + wantedBytes());
    if (allowed != allowance().bytes() || !isCurrent()) {
      log(allowanceOf(allowed, null));
    }
    room = Grant.Room.ENOUGH;
    if (lastReport == null || lastReport.pass() != request.pass()) {
      lastReport = new Report(request.pass(), shard.platform.random().nextLong(), now(), voided);
    }
    long ticket = lastReport.ticket();
    Surrender surrender = lastReport.surrender();
    Hashes hashes = shard.hashes.get();
    shard.proposals.afterCommit(() -> {
      OptionalLong heldNow = heldBytes();
      if (heldNow.isPresent() && hashes.equals(shard.hashes.get())) {
        var holding =
            new Holding(hashes, toReport(heldNow.getAsLong()), wantedBytes(), allowed, surrender);
        var report =
            new QuotaMessage.BytesCounted(
                request.home(), queue, request.pass(), shard.id, ticket, holding);
        shard.platform.network().send(from, report);
      }
    });
  }

  /**
   * After the last bytes were handed out, jobs that have finished since count once more. A queue
   * that is flooded as it drains would otherwise never be found full, and its senders would wait.
   */
  private long toReport(long heldBytes) {
    boolean countsFinished = gotLastBytes && now() - grantedAtMillis < WAIT_MILLIS;
    reportedOrAdmittedBytes = Math.max(heldBytes, countsFinished ? reportedOrAdmittedBytes : 0);
    return reportedOrAdmittedBytes;
  }

  void receive(QuotaMessage.Allowed allowed) {
    if (lastReport == null || lastReport.ticket() != allowed.ticket() || !isCurrent()) {
      return;
    }
    Grant grant = allowed.grant();
    log(allowanceOf(grant.bytes(), grant.basis()));
    if (now() - lastReport.atMillis() < REPORT_LASTS_MILLIS) {
      room = grant.room();
    }
    if (grant.room() != Grant.Room.NONE) {
      reserveFromBytes = Long.MAX_VALUE;
    }
    gotLastBytes = room == Grant.Room.LAST || room == Grant.Room.VERY_LAST;
    grantedAtMillis = now();
    lastReport = null;
    isUnanswered = false;
    endAsking();
  }

  /** Asks before any job needs it, as a shard may be silent by then. */
  void review() {
    if (now() - grantedAtMillis >= REVIEW_MILLIS) {
      OptionalLong held = heldBytes();
      if (held.isPresent() && isOutdatedAt(held.getAsLong())) {
        ask();
      }
    }
  }

  private boolean isOutdatedAt(long heldBytes) {
    Allowance.Basis basis = allowance().basis();
    // Schedules and restores add jobs that no quota refuses.
    if (basis == null
        || !isCurrent()
        || heldBytes > Math.max(allowance().bytes(), basis.shardBytes())) {
      return true;
    }
    long overBytes = basis.queueBytes() - quotaBytes;
    if (overBytes >= 0) {
      // The queue is full until some shard has freed more than its part of what is over.
      return heldBytes < basis.shardBytes() - overBytes / shard.topology.get().shards().size();
    }
    return basis.queueBytes() > quotaBytes / 2 && heldBytes < basis.shardBytes() / 2;
  }

  boolean isAsking() {
    return isAsking;
  }

  void tick() {
    if (isAsking && now() - askedAtMillis >= WAIT_MILLIS) {
      isUnanswered = true;
      endAsking();
    } else if (isAsking && now() >= askAgainAtMillis) {
      send();
    }
  }

  private void ask() {
    if (!isAsking) {
      isAsking = true;
      askedAtMillis = now();
      send();
    }
  }

  private void send() {
    askAgainAtMillis = now() + QuotaMessage.RESEND_MILLIS;
    sendTo(shard.topology.get().shardOf(JobKey.hashOf(queue)));
    if (surrender() != null && now() - askedAtMillis >= Divider.PATIENCE_MILLIS) {
      sendTo(Divider.deputyOf(queue, shard.topology.get()));
    }
  }

  private void sendTo(ClusterMap.@Nullable Shard divider) {
    if (divider != null) {
      var wanted = new QuotaMessage.DivisionWanted(divider.id(), queue);
      divider.replicas().forEach(node -> shard.platform.network().send(node, wanted));
    }
  }

  /** Null unless the quota was lowered, and no pass has counted this shard since. */
  private @Nullable Surrender surrender() {
    return allowance().quotaBytes() > quotaBytes && isOfThisRange()
        ? new Surrender(allowance().quotaBytes(), allowance().bytes())
        : null;
  }

  private void endAsking() {
    isAsking = false;
    wantedById.clear();
    List<Runnable> woken = List.copyOf(waiting);
    waiting.clear();
    // Each goes to the head of its line, so the first must be the last to do that.
    woken.reversed().forEach(Runnable::run);
  }

  private OptionalLong heldBytes() {
    while (!unapplied.isEmpty() && unapplied.element().sequence() < shard.store.nextSequence()) {
      unappliedBytes -= unapplied.remove().bytes();
    }
    OptionalLong stored = shard.store.bytesOf(queue);
    return stored.isEmpty() ? stored : OptionalLong.of(stored.getAsLong() + unappliedBytes);
  }

  private long wantedBytes() {
    return wantedById.values().stream().mapToLong(bytes -> bytes).sum();
  }

  private long allowedBytes() {
    return allowance().quotaBytes() <= quotaBytes && isOfThisRange() ? allowance().bytes() : 0;
  }

  private boolean isCurrent() {
    return allowance().quotaBytes() == quotaBytes && isOfThisRange();
  }

  private boolean isOfThisRange() {
    return allowance().hashes().equals(shard.hashes.get())
        && allowance().epoch() == shard.group.epoch();
  }

  private Allowance allowanceOf(long bytes, Allowance.@Nullable Basis basis) {
    return new Allowance(queue, quotaBytes, shard.hashes.get(), shard.group.epoch(), bytes, basis);
  }

  private void log(Allowance next) {
    if (!next.equals(allowance())) {
      shard.proposals.note(next);
    }
  }

  private Allowance allowance() {
    return shard.proposals.notes().allowanceOf(queue);
  }

  private long now() {
    return shard.platform.clock().monotonicMillis();
  }
}
