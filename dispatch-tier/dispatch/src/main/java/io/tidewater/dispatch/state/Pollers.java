package io.tidewater.dispatch.state;

import io.tidewater.protocol.WorkerTag;
import io.tidewater.protocol.message.DispatchMessage.Loss;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The company of each poller, whichever queues it polls and whichever gateways it goes through. */
public final class Pollers {
  private static final int LOSSES_KEPT = 1_024;

  private final Map<Long, Company> present = new HashMap<>();

  /** When those that have left last lost a lease. Another dispatcher's may have yet to expire. */
  private final SequencedMap<Long, Long> lostAt = new LinkedHashMap<>();

  private long forgottenLossAt = Nanos.NEVER;
  private int pruneAt;

  public Company companyOf(@Nullable WorkerTag tag) {
    if (tag == null) {
      return new Company(false);
    }
    if (present.size() > pruneAt) {
      prune();
    }
    boolean named = !tag.name().isEmpty() && !tag.address().isEmpty();
    return present.computeIfAbsent(tag.process(), _ -> new Company(!named));
  }

  /** Judges another dispatcher's lease by what its poller had from this one. */
  public Loss judge(long poller, Company.Lost lost, long now) {
    Company company = present.get(poller);
    if (lostAt.getOrDefault(poller, forgottenLossAt) > lost.startedAt()
        || (company != null && company.lastLossAt() > lost.startedAt())) {
      return Loss.SHARED;
    }
    return company == null ? Loss.OWN : company.judgeByOpenLeases(lost, now);
  }

  private void prune() {
    present.forEach((poller, company) -> {
      if (company.isAway() && company.lastLossAt() != Nanos.NEVER) {
        lostAt.putLast(poller, company.lastLossAt());
      }
    });
    while (lostAt.size() > LOSSES_KEPT) {
      forgottenLossAt = Math.max(forgottenLossAt, lostAt.pollFirstEntry().getValue());
    }
    present.values().removeIf(Company::isAway);
    pruneAt = 2 * present.size();
  }
}
