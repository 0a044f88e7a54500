package io.tidewater.log.lead.admission;

import io.tidewater.consensus.Group;
import io.tidewater.log.lead.CurrentJob;
import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Policies;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.quota.Divider;
import io.tidewater.log.quota.QuotaMessage;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Allowance;
import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.Topology;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds the queues that have a quota to it: a {@link QuotaAccount} each, and a {@link Divider}. */
public final class QueueQuotas {
  private static final int REVIEWS_PER_TICK = 32;

  /** Beside a silent shard no review is answered, and thousands of queues may want one. */
  private static final int ASKING_MAX = 8;

  enum Verdict {
    ADMITTED,
    REFUSED,
    /** The quota is being divided anew, which the caller may {@link #await}. */
    WAITS,
    /** Some shard does not tell what it holds. */
    UNKNOWN
  }

  private final Proposals proposals;
  private final Supplier<Policies> policies;
  private final QuotaAccount.Shard shard;
  private final Divider divider;
  private final Map<String, QuotaAccount> accounts = new LinkedHashMap<>();
  private final Set<QuotaAccount> asking = new LinkedHashSet<>();
  private @Nullable Policies followed;
  private int reviewed;

  public QueueQuotas(
      Group group,
      ShardStore store,
      Proposals proposals,
      HashRange hashRange,
      Supplier<Policies> policies,
      Platform platform) {
    this.proposals = proposals;
    this.policies = policies;
    Supplier<Topology> topology = () -> policies.get().topology();
    shard =
        new QuotaAccount.Shard(
            store.shard(), group, store, proposals, platform, hashRange::served, topology);
    divider =
        new Divider(store.shard(), platform, topology, hashRange::serves, proposals::afterCommit);
  }

  /** An admitted job must be the next that is added. */
  Verdict take(Job job) {
    QuotaAccount account = accountOf(job.queue());
    if (account == null) {
      return Verdict.ADMITTED;
    }
    Verdict verdict = account.take(job.id(), JobRecords.lengthOf(job));
    watch(account);
    return verdict;
  }

  /** Like {@link #take}, but it takes no room. */
  Verdict consider(Job job) {
    QuotaAccount account = accountOf(job.queue());
    if (account == null) {
      return Verdict.ADMITTED;
    }
    Verdict verdict = account.considerBytes(job.id(), JobRecords.lengthOf(job));
    watch(account);
    return verdict;
  }

  /** For jobs of one queue that are admitted all or none, as another ends. It takes no room. */
  Verdict consider(CurrentJob ended, List<Job> jobs) {
    String queue = jobs.getFirst().queue();
    QuotaAccount account = accountOf(queue);
    if (account == null) {
      return Verdict.ADMITTED;
    }
    // Only its newest payload counts against the quota.
    int freedBytes = ended.job().name().queue().equals(queue) ? ended.length() : 0;
    Verdict verdict = account.consider(jobs.getFirst().id(), Exchange.of(freedBytes, jobs, 0));
    watch(account);
    return verdict;
  }

  /** Takes the room for one of those, which must be the next that is added. */
  void admit(Job job) {
    QuotaAccount account = accountOf(job.queue());
    if (account != null) {
      account.admit(JobRecords.lengthOf(job));
    }
  }

  /** Straight after {@link Verdict#WAITS}. The action is to put its job at the head of its line. */
  void await(String queue, Runnable retry) {
    Objects.requireNonNull(accounts.get(queue)).await(retry);
  }

  public List<String> fullQueues() {
    return policies.get().queuesWithQuota().stream()
        .filter(queue -> accounts.containsKey(queue) && accounts.get(queue).isFull())
        .toList();
  }

  public void receive(int from, QuotaMessage message) {
    QuotaAccount account = accountOf(message.queue());
    if (account == null) {
      return;
    }
    switch (message) {
      case QuotaMessage.DivisionWanted(_, String queue) ->
          divider.divide(queue, policies.get().quotaBytes(queue));
      case QuotaMessage.CountBytes request -> account.receive(from, request);
      case QuotaMessage.BytesCounted report -> divider.receive(from, report);
      case QuotaMessage.Allowed allowed -> account.receive(allowed);
    }
  }

  public void tick() {
    List<String> queues = currentPolicies().queuesWithQuota();
    divider.tick();
    asking.forEach(QuotaAccount::tick);
    asking.removeIf(account -> !account.isAsking());
    for (int i = Math.min(REVIEWS_PER_TICK, queues.size());
        i > 0 && asking.size() < ASKING_MAX;
        i--) {
      reviewed = (reviewed + 1) % queues.size();
      QuotaAccount account = Objects.requireNonNull(accountOf(queues.get(reviewed)));
      account.review();
      watch(account);
    }
  }

  private void watch(QuotaAccount account) {
    if (account.isAsking()) {
      asking.add(account);
    }
  }

  private @Nullable QuotaAccount accountOf(String queue) {
    long quotaBytes = currentPolicies().quotaBytes(queue);
    return quotaBytes == 0
        ? null
        : accounts.computeIfAbsent(queue, _ -> new QuotaAccount(queue, quotaBytes, shard));
  }

  private Policies currentPolicies() {
    Policies now = policies.get();
    if (!now.equals(followed)) {
      followed = now;
      accounts.forEach((queue, account) -> account.setQuota(now.quotaBytes(queue)));
      accounts.keySet().removeIf(queue -> now.quotaBytes(queue) == 0);
      // Other shards now grow unchecked, so a quota that is set again must be divided again.
      proposals.notes().queuesWithAllowance().stream()
          .filter(queue -> now.quotaBytes(queue) == 0)
          .forEach(queue -> proposals.note(Allowance.none(queue)));
    }
    return now;
  }
}
