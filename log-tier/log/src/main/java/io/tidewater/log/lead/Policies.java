package io.tidewater.log.lead;

import io.tidewater.log.life.JobPolicy;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.lines.Line;
import io.tidewater.protocol.ClosedForRestore;
import io.tidewater.protocol.Closure;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyInForce;
import io.tidewater.protocol.SlowStart;
import io.tidewater.protocol.SqsLabels;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.mirror.Mirroring;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The policies as a shard needs them, with the common case of none costing nothing. */
public final class Policies {
  private final Topology topology;
  private final Set<String> queuesThatRemember = new HashSet<>();
  private final Map<TypeName, Long> expiries = new HashMap<>();
  private final Map<TypeName, Long> deadLetterKeeps = new HashMap<>();
  private final Map<String, Long> quotas = new HashMap<>();
  private final Map<String, Long> fifoDelays = new HashMap<>();
  private final List<String> queuesWithQuota;
  private final Set<String> queuesThatKeepFinished = new HashSet<>();
  private final Map<Long, Integer> keyConcurrencies = new HashMap<>();
  private final @Nullable String closedFor;
  private final @Nullable Closure closure;
  private final @Nullable Mirroring mirroring;

  public Policies(Topology topology) {
    this.topology = topology;
    closedFor = ClosedForRestore.backupOf(topology.map());
    closure = Closure.of(topology.map());
    mirroring = Mirroring.of(topology.map());
    topology
        .map()
        .policies()
        .forEach((name, policy) -> {
          if (policy.rememberMillis() != null) {
            queuesThatRemember.add(name.queue());
          }
          if (policy.keepFinishedMillis() != null && policy.keepFinishedMillis() > 0) {
            queuesThatKeepFinished.add(name.queue());
          }
          if (policy.expiresInMillis() != null) {
            expiries.put(name, policy.expiresInMillis());
          }
          if (policy.keepDeadMillis() != null) {
            deadLetterKeeps.put(name, policy.keepDeadMillis());
          }
          if (policy.keyConcurrency() != null) {
            keyConcurrencies.put(Line.of(name.queue(), 0).queue(), policy.keyConcurrency());
          }
          if (SqsLabels.isFifo(name.queue())
              && name.type().equals(TypeName.ANY)
              && SqsLabels.isCreated(policy)) {
            fifoDelays.put(name.queue(), SqsLabels.delayMillis(policy));
          }
          if (policy.queueQuotaBytes() != null) {
            quotas.put(name.queue(), policy.queueQuotaBytes());
          }
        });
    queuesWithQuota = List.copyOf(quotas.keySet());
  }

  public Topology topology() {
    return topology;
  }

  /** See {@link ClosedForRestore#backupOf}. */
  public @Nullable String closedFor() {
    return closedFor;
  }

  boolean isClosed() {
    return closure != null;
  }

  public @Nullable Closure closure() {
    return closure;
  }

  public @Nullable Mirroring mirroring() {
    return mirroring;
  }

  JobPolicy of(JobRef job) {
    PolicyInForce policy = topology.policyOf(job.name().queue(), job.name().type());
    return new JobPolicy(
        policy.retryMillis(),
        policy.leaseMillis(),
        policy.rememberMillis(),
        policy.expiresInMillis(),
        job.enqueuedAtMillis() + retentionMillis(job.name().queue()),
        policy.keepFinishedMillis());
  }

  private long retentionMillis(String queue) {
    return 1_000 * defaultOf(queue).retentionSeconds();
  }

  /** What the queue itself sets for all of its types. */
  public Policy defaultOf(String queue) {
    return SqsLabels.policyOf(queue, topology.map());
  }

  /** Whether SQS has deleted the record's queue since its job was enqueued. */
  boolean isOfDeletedQueue(JobRef record) {
    return record.enqueuedAtMillis()
        < SqsLabels.number(defaultOf(record.name().queue()), SqsLabels.LAST_DELETED);
  }

  public @Nullable String objectionTo(NewJob job) {
    return job.sqs() == null ? null : job.sqs().objectionOf(job.queue(), defaultOf(job.queue()));
  }

  public long delayMillis(NewJob job) {
    return job.sqs() != null && job.sqs().takesQueuesDelay()
        ? SqsLabels.delayMillis(defaultOf(job.queue()))
        : job.delayMillis();
  }

  /** In milliseconds, of every FIFO queue that has been created. */
  public Map<String, Long> fifoDelays() {
    return fifoDelays;
  }

  public boolean isLimited(TypeName name) {
    return topology.hasConcurrencyLimit(name.queue(), name.type());
  }

  /** Whether a concurrency counts the job: that of its type, or of its tenant. */
  public boolean isLimited(JobRef job) {
    return isLimited(job.name()) || tenantWithConcurrency(job) != null;
  }

  /** Whether that may be so for some job of the type. */
  public boolean mayBeLimited(TypeName name) {
    return isLimited(name) || !topology.limitedTenants().withConcurrency(name.queue()).isEmpty();
  }

  /** The job's tenant, if that has a concurrency. */
  public @Nullable String tenantWithConcurrency(JobRef job) {
    String queue = job.name().queue();
    String tenant = topology.limitedTenants().nameOf(queue, job.tenant());
    return topology.limitedTenants().policyOf(queue, tenant).concurrency() == null ? null : tenant;
  }

  public boolean hasSlowRate(JobRef job) {
    return topology.limitsOf(topology.limitedTenants().laneOf(job.name(), job.tenant())).stream()
        .anyMatch(limit -> SlowStart.isNeededFor(topology.limitOf(job.name().queue(), limit)));
  }

  public long rememberMillis(TypeName name) {
    return queuesThatRemember.isEmpty()
        ? 0
        : topology.policyOf(name.queue(), name.type()).rememberMillis();
  }

  public boolean keepsFinished(TypeName name) {
    return keepsAnyFinishedOf(name.queue())
        && topology.policyOf(name.queue(), name.type()).keepFinishedMillis() > 0;
  }

  boolean keepsAnyFinishedOf(String queue) {
    return queuesThatKeepFinished.contains(queue);
  }

  boolean remembersAnyOf(String queue) {
    return queuesThatRemember.contains(queue);
  }

  /** Those that policies set, under the policies' names. */
  public Map<TypeName, Long> expiries() {
    return expiries;
  }

  public long expiresInMillis(TypeName name) {
    return expiries.isEmpty() ? 0 : topology.policyOf(name.queue(), name.type()).expiresInMillis();
  }

  /** Those that policies set, by {@link Line#queue}. */
  public Map<Long, Integer> keyConcurrencies() {
    return keyConcurrencies;
  }

  public int keyConcurrency(Line line) {
    return keyConcurrencies.isEmpty() ? 1 : keyConcurrencies.getOrDefault(line.queue(), 1);
  }

  /** Those that policies set, under the policies' names. */
  public Map<TypeName, Long> deadLetterKeeps() {
    return deadLetterKeeps;
  }

  /** 0 for ever. */
  public long keepDeadMillis(TypeName name) {
    Long millis =
        deadLetterKeeps.isEmpty()
            ? null
            : topology.policyOf(name.queue(), name.type()).keepDeadMillis();
    return millis == null ? 0 : millis;
  }

  public long quotaBytes(String queue) {
    return quotas.isEmpty() ? 0 : quotas.getOrDefault(queue, 0L);
  }

  public List<String> queuesWithQuota() {
    return queuesWithQuota;
  }
}
