package io.tidewater.gateway.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.tidewater.gateway.json.JsonInput;
import io.tidewater.gateway.json.JsonObject;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.PolicyInForce;
import io.tidewater.protocol.SqsLabels;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.UseMarks;
import io.tidewater.protocol.UsedQueues;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A queue's SQS attributes, kept in its default policy: the visibility timeout as {@code lease_ms},
 * and the rest as labels.
 */
record QueueSettings(Policy policy) {
  static final QueueSettings NONE = new QueueSettings(Policy.EMPTY);
  static final long VISIBILITY_SECONDS_MAX = 43_200;
  static final long WAIT_SECONDS_MAX = 20;

  private static final String PREFIX = "sqs:";
  private static final String VISIBILITY = "VisibilityTimeout";
  private static final String DELAY = "DelaySeconds";
  private static final String WAIT = "ReceiveMessageWaitTimeSeconds";
  private static final String RETENTION = "MessageRetentionPeriod";
  private static final String REDRIVE = "RedrivePolicy";
  private static final String FIFO = "FifoQueue";
  private static final String BY_CONTENT = "ContentBasedDeduplication";
  private static final String SCOPE = "DeduplicationScope";
  private static final String THROUGHPUT = "FifoThroughputLimit";
  private static final int RECEIVES_DEFAULT = 10;
  private static final int RECEIVES_MAX = 1_000;
  private static final String TAG_PREFIX = "sqs-tag:";

  private static final String DEFLATED_PREFIX = "sqs-deflated:";

  /** A long attribute is kept deflated, as all policies share a few megabytes. */
  private static final int PLAIN_CHARS_MAX = 512;

  private static final int ATTRIBUTE_CHARS_MAX = 32 << 10;
  private static final int DELETERS_MAX = 16;
  private static final long DELETED_FOR_MILLIS = 600_000;

  /** Kept and read back, so that set-up tools run, but with no effect here. */
  private static final List<String> INERT =
      List.of(
          "MaximumMessageSize",
          "Policy",
          "RedriveAllowPolicy",
          "KmsMasterKeyId",
          "KmsDataKeyReusePeriodSeconds",
          "SqsManagedSseEnabled");

  /** Where a message goes when it is received once more than {@code receivesMax}. */
  record Redrive(String targetArn, int receivesMax) {
    String target() {
      return QueueNames.fromArn(targetArn);
    }

    static Redrive parse(String json) {
      byte[] bytes = json.getBytes(UTF_8);
      return JsonInput.read(bytes, bytes.length, Redrive::read);
    }

    private static Redrive read(JsonInput in) {
      String arn = null;
      long receives = RECEIVES_DEFAULT;
      for (String field = in.firstField(); field != null; field = in.nextField()) {
        switch (field) {
          case "deadLetterTargetArn" -> arn = in.string();
          case "maxReceiveCount" ->
              receives =
                  checked(
                      field,
                      in.isString() ? in.string() : Long.toString(in.integer()),
                      1,
                      RECEIVES_MAX);
          default -> throw in.unknownField();
        }
      }
      if (arn == null) {
        throw SqsError.missing("deadLetterTargetArn");
      }
      return new Redrive(arn, (int) receives);
    }

    String toText() {
      JsonObject json =
          out -> {
            out.writeStringProperty("deadLetterTargetArn", targetArn);
            out.writeNumberProperty("maxReceiveCount", receivesMax);
          };
      return json.toText();
    }
  }

  static QueueSettings of(String queue, ClusterMap map) {
    return new QueueSettings(
        map.policies().getOrDefault(new TypeName(queue, TypeName.ANY), Policy.EMPTY));
  }

  /** An ordered job's lease must last until it is on record. */
  static long leaseMillisMin(String queue) {
    return Fifo.is(queue) ? 1_000 : 1;
  }

  boolean isCreated() {
    return SqsLabels.isCreated(policy);
  }

  /** Whether they show that the queue exists. */
  boolean provesQueue() {
    return !isDeleted()
        && (isCreated() || UseMarks.isOn(policy) || !withoutDeletions().equals(NONE));
  }

  long delaySeconds() {
    return checked(DELAY, requireNonNullElse(label(DELAY), "0"), 0, Messages.DELAY_SECONDS_MAX);
  }

  long waitSeconds() {
    return checked(WAIT, requireNonNullElse(label(WAIT), "0"), 0, WAIT_SECONDS_MAX);
  }

  Map<String, String> attributes() {
    Map<String, String> attributes = new LinkedHashMap<>();
    attributes.put(VISIBILITY, Long.toString(PolicyInForce.of(policy).leaseMillis() / 1000));
    attributes.put(DELAY, Long.toString(delaySeconds()));
    attributes.put(WAIT, Long.toString(waitSeconds()));
    attributes.put("MaximumMessageSize", Integer.toString(Limits.PAYLOAD_BYTES_MAX));
    attributes.put(RETENTION, Long.toString(policy.retentionSeconds()));
    attributes.put("SqsManagedSseEnabled", "false");
    if (label(FIFO) != null) {
      attributes.put(BY_CONTENT, "false");
      attributes.put(SCOPE, "messageGroup");
      attributes.put(THROUGHPUT, "perMessageGroupId");
    }
    Stream<String> others = Stream.of(REDRIVE, FIFO, BY_CONTENT, SCOPE, THROUGHPUT);
    for (String name : Stream.concat(INERT.stream(), others).toList()) {
      String value = label(name);
      if (value != null) {
        attributes.put(name, value);
      }
    }
    return attributes;
  }

  Map<String, String> tags() {
    Map<String, String> tags = new TreeMap<>();
    labels()
        .forEach((name, value) -> {
          if (name.startsWith(TAG_PREFIX)) {
            tags.put(name.substring(TAG_PREFIX.length()), value);
          }
        });
    return tags;
  }

  QueueSettings withTags(Map<String, String> added, List<String> removed) {
    Map<String, String> labels = labels();
    added.forEach((name, value) -> labels.put(TAG_PREFIX + name, value));
    removed.forEach(name -> labels.remove(TAG_PREFIX + name));
    return with(null, labels);
  }

  /**
   * A deleted queue keeps only the record of its deletions, and its disk quota, which is not its
   * admin's to lift.
   *
   * @param rememberMillis the longest of any of its types
   */
  QueueSettings deleted(long atMillis, long rememberMillis, @Nullable String call) {
    Map<String, String> labels = new TreeMap<>();
    labels.put(UsedQueues.DELETED_LABEL, Long.toString(atMillis));
    labels.put(SqsLabels.LAST_DELETED, Long.toString(Math.max(atMillis, lastDeletedMillis())));
    labels.put(
        SqsLabels.REMEMBERED_UNTIL,
        Long.toString(Math.max(rememberedUntilMillis(), atMillis + rememberMillis)));
    List<String> calls =
        Stream.concat(Stream.ofNullable(call), deleters()).limit(DELETERS_MAX).toList();
    if (!calls.isEmpty()) {
      labels.put(SqsLabels.DELETED_BY, String.join(" ", calls));
    }
    return new QueueSettings(Policy.EMPTY.withQueueQuota(policy.queueQuotaBytes()))
        .with(null, labels);
  }

  /** Whether IDs that were sent while its deletion came into force may still be held. */
  boolean awaitsLastBound() {
    return isDeleted() && lastDeletedMillis() <= UsedQueues.deletedAtMillis(policy);
  }

  QueueSettings freeingIdsBefore(long millis) {
    Map<String, String> labels = labels();
    labels.put(SqsLabels.LAST_DELETED, Long.toString(Math.max(millis, lastDeletedMillis())));
    return with(null, labels);
  }

  private long lastDeletedMillis() {
    return SqsLabels.number(policy, SqsLabels.LAST_DELETED);
  }

  boolean wasDeletedBy(@Nullable String call) {
    return deleters().anyMatch(each -> each.equals(call));
  }

  private Stream<String> deleters() {
    String all = labels().get(SqsLabels.DELETED_BY);
    return all == null ? Stream.empty() : Stream.of(all.split(" ", -1));
  }

  private long rememberedUntilMillis() {
    return SqsLabels.number(policy, SqsLabels.REMEMBERED_UNTIL);
  }

  /** Whether it was deleted so long ago that nothing should need to know. */
  boolean mayBeForgotten(long nowMillis) {
    return isDeleted()
        && !isJustDeleted(nowMillis)
        && rememberedUntilMillis() < nowMillis - DELETED_FOR_MILLIS;
  }

  /** A deletion removes the mark of use, so one beside it is later. */
  boolean isDeleted() {
    return UsedQueues.deletedAtMillis(policy) > 0 && !UseMarks.isOn(policy);
  }

  boolean isJustDeleted(long nowMillis) {
    return isDeletedSince(nowMillis - DELETED_FOR_MILLIS);
  }

  boolean isDeletedSince(long millis) {
    return isDeleted() && UsedQueues.deletedAtMillis(policy) >= millis;
  }

  QueueSettings withoutDeletions() {
    return new QueueSettings(SqsLabels.withoutDeletions(policy));
  }

  /**
   * After a {@code CreateQueue}, which replaces nothing. A queue's first one may add the attributes
   * and tags that nobody has set, since a send or an operator's policy may have come before it.
   */
  QueueSettings created(String queue, Map<String, String> attributes, Map<String, String> tags) {
    Map<String, String> present = attributes();
    Map<String, String> wanted = withAttributes(queue, attributes).attributes();
    Map<String, String> unset = new LinkedHashMap<>(attributes);
    unset.keySet().removeIf(name -> isCreated() || isSet(name));
    if (attributes.keySet().stream()
        .anyMatch(name ->
            !unset.containsKey(name) && !Objects.equals(wanted.get(name), present.get(name)))) {
      throw SqsError.queueNameExists("the queue " + queue + " exists with other attributes");
    }
    return isCreated()
        ? this
        : withAttributes(queue, unset).withTags(tags, List.of()).withTags(tags(), List.of());
  }

  private boolean isSet(String attribute) {
    return attribute.equals(VISIBILITY) ? policy.leaseMillis() != null : label(attribute) != null;
  }

  QueueSettings withAttributes(String queue, Map<String, String> attributes) {
    Map<String, String> labels = labels();
    labels.remove(UsedQueues.DELETED_LABEL);
    labels.putIfAbsent(SqsLabels.DELAY, "0");
    Long leaseMillis = null;
    for (Map.Entry<String, String> attribute : attributes.entrySet()) {
      String name = attribute.getKey();
      String value = attribute.getValue();
      if (name.equals(VISIBILITY)) {
        leaseMillis =
            Math.max(leaseMillisMin(queue), 1000 * checked(name, value, 0, VISIBILITY_SECONDS_MAX));
      } else {
        String label = labelFor(queue, name, value);
        boolean deflates =
            INERT.contains(name)
                && label.length() > PLAIN_CHARS_MAX
                && label.length() <= ATTRIBUTE_CHARS_MAX
                && Limits.checkUnicode(name, label) == null;
        labels.compute(PREFIX + name, (_, _) -> label.isEmpty() || deflates ? null : label);
        labels.compute(DEFLATED_PREFIX + name, (_, _) -> deflates ? Deflated.of(label) : null);
      }
    }
    if (!Fifo.is(queue)) {
      return with(leaseMillis, labels);
    }
    labels.put(PREFIX + FIFO, "true");
    long rememberMillis = requireNonNullElse(policy.rememberMillis(), Fifo.DEDUPLICATION_MILLIS);
    return new QueueSettings(policy.withRemember(rememberMillis)).with(leaseMillis, labels);
  }

  /** Checks an attribute, and returns what to keep of it, which is empty for nothing. */
  private static String labelFor(String queue, String name, String value) {
    return switch (name) {
      case DELAY -> Long.toString(checked(name, value, 0, Messages.DELAY_SECONDS_MAX));
      case WAIT -> Long.toString(checked(name, value, 0, WAIT_SECONDS_MAX));
      case RETENTION -> Long.toString(checked(name, value, 1, Policy.RETENTION_SECONDS_MAX));
      case REDRIVE -> value.isEmpty() ? "" : checkedRedrive(queue, value);
      case FIFO -> {
        if (isTrue(name, value) != Fifo.is(queue)) {
          throw SqsError.invalid("FifoQueue must be true just if the queue's name ends in .fifo");
        }
        yield "";
      }
      case BY_CONTENT -> isTrue(name, value) ? ofFifoQueue(queue, name, "true") : "";
      case SCOPE -> ofFifoQueue(queue, name, oneOf(name, value, "messageGroup", "queue"));
      case THROUGHPUT ->
          ofFifoQueue(queue, name, oneOf(name, value, "perMessageGroupId", "perQueue"));
      default -> {
        if (!INERT.contains(name)) {
          throw SqsError.of(400, "InvalidAttributeName", "unknown attribute " + name);
        }
        yield value;
      }
    };
  }

  private static boolean isTrue(String name, String value) {
    return oneOf(name, value.toLowerCase(Locale.ROOT), "true", "false").equals("true");
  }

  private static String oneOf(String name, String value, String one, String other) {
    if (!value.equals(one) && !value.equals(other)) {
      throw SqsError.of(400, "InvalidAttributeValue", name + " must be " + one + " or " + other);
    }
    return value;
  }

  private static String ofFifoQueue(String queue, String name, String value) {
    if (!Fifo.is(queue)) {
      throw SqsError.of(400, "InvalidAttributeName", name + " is only for FIFO queues");
    }
    return value;
  }

  private static String checkedRedrive(String queue, String json) {
    Redrive redrive = Redrive.parse(json);
    if (redrive.target().equals(queue)) {
      throw SqsError.invalid("deadLetterTargetArn must name another queue");
    }
    if (Fifo.is(redrive.target()) != Fifo.is(queue)) {
      throw SqsError.invalid("a queue and its dead-letter queue must both be FIFO, or neither");
    }
    return redrive.toText();
  }

  private QueueSettings with(@Nullable Long leaseMillis, Map<String, String> labels) {
    Policy set = Policy.EMPTY.withLease(leaseMillis).withLabels(labels.isEmpty() ? null : labels);
    return new QueueSettings(
        new PolicyChange(set, List.of(PolicyChange.Field.LABELS)).applyTo(policy));
  }

  /** A copy that may be changed. */
  private Map<String, String> labels() {
    return new TreeMap<>(requireNonNullElse(policy.labels(), Map.of()));
  }

  private @Nullable String label(String name) {
    Map<String, String> labels = requireNonNullElse(policy.labels(), Map.of());
    String deflated = INERT.contains(name) ? labels.get(DEFLATED_PREFIX + name) : null;
    return deflated == null ? labels.get(PREFIX + name) : Deflated.textOf(deflated);
  }

  private static long checked(String name, String value, long min, long max) {
    try {
      long number = Long.parseLong(value);
      if (number >= min && number <= max) {
        return number;
      }
    } catch (NumberFormatException e) {
      // Refused below, like a number out of range.
    }
    throw SqsError.of(
        400, "InvalidAttributeValue", name + " must be a number from " + min + " to " + max);
  }
}
