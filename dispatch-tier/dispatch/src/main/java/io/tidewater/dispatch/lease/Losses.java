package io.tidewater.dispatch.lease;

import io.tidewater.dispatch.state.Company;
import io.tidewater.dispatch.state.Lease;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Taker;
import io.tidewater.protocol.message.DispatchMessage.Loss;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** Expired leases, until it is known whether another job may be to blame. */
final class Losses {
  private final Map<Lease, Long> lostAt = new LinkedHashMap<>();
  private final Inquests inquests;

  private long fedElsewhereAt = Nanos.NEVER;

  Losses(Inquests inquests) {
    this.inquests = inquests;
  }

  void add(Lease lease, long now) {
    lostAt.put(lease, now);
    countAsCompany(lease, now);
  }

  /** It was company while it was open, and stays so for those that are lost with it. */
  void countAsCompany(Lease lease, long now) {
    if (!isOwnForSure(lease, now)) {
      lease.taker().company().noteLoss(lease, now);
    }
  }

  void mayBeFedElsewhere(long now) {
    fedElsewhereAt = now;
  }

  void forget(Lease lease) {
    lostAt.remove(lease);
    inquests.forget(lease);
  }

  /** Gives up each lease that can be judged by now, with whether its loss is shared. */
  void judge(BiConsumer<Lease, Boolean> report, long now) {
    lostAt
        .entrySet()
        .removeIf(lost -> {
          Lease lease = lost.getKey();
          Loss loss = lossOf(lease, lost.getValue(), now);
          if (loss == Loss.OWN
              && lease.taker().hidesItsSources()
              && !isOwnForSure(lease, lost.getValue())) {
            inquests.open(lease, lost.getValue());
          } else if (loss != Loss.NOT_YET_KNOWN) {
            report.accept(lease, loss == Loss.SHARED);
          }
          return loss != Loss.NOT_YET_KNOWN;
        });
    inquests.tick(report, now);
  }

  private Loss lossOf(Lease lease, long lostAt, long now) {
    if (isOwnForSure(lease, lostAt)) {
      return Loss.OWN;
    }
    Taker taker = lease.taker();
    // A process that has died may have run more than this dispatcher knows of.
    boolean hadUnseenCompany =
        taker.pool().key().polled()
            ? taker.hasOtherSources() || (taker.renewsAsPoller() && !lease.isSuspect())
            : !workerLives(lease, lostAt)
                && (taker.hasOtherSources()
                    || !lease.isSuspect()
                    || fedElsewhereAt >= lease.startedAt());
    return hadUnseenCompany
        ? Loss.SHARED
        : taker.company().judge(new Company.Lost(lease, lostAt), now);
  }

  /** One that has lost power, or is frozen, closes no connection. */
  private static boolean workerLives(Lease lease, long lostAt) {
    return !lease
        .taker()
        .worker()
        .mayHaveDiedBy(lostAt - Lease.tellingSilence(lease.lengthMillis()));
  }

  /** SQS counts every receive, and a live worker gives up a job that has run for too long. */
  private static boolean isOwnForSure(Lease lease, long now) {
    Taker taker = lease.taker();
    return taker.visibilityTimeouts()
        || (!taker.ended()
            && workerLives(lease, now)
            && now - lease.startedAt() >= lease.type().policy().maxRunMillis() * Nanos.MILLI);
  }
}
