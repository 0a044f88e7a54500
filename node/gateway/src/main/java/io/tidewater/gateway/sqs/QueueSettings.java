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
import io.tidewater.protocol.TypeName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A queue's SQS attributes, kept in its default policy: the visibility timeout as {@code lease_ms},
 * and the rest as labels.
 */
record QueueSettings(Policy policy) {
  static final long VISIBILITY_SECONDS_MAX = 43_200;
  static final long WAIT_SECONDS_MAX = 20;

  private static final String PREFIX = "sqs:";
  private static final String VISIBILITY = "VisibilityTimeout";
  private static final String DELAY = "DelaySeconds";
  private static final String WAIT = "ReceiveMessageWaitTimeSeconds";
  private static final String REDRIVE = "RedrivePolicy";
  private static final int RECEIVES_DEFAULT = 10;
  private static final PolicyInForce DEFAULTS = PolicyInForce.of(Policy.EMPTY);

  /** Accepted so that set-up scripts run, and otherwise ignored. */
  private static final Set<String> IGNORED =
      Set.of(
          "MessageRetentionPeriod",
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
                  checked(field, in.isString() ? in.string() : Long.toString(in.integer()), 1, 990);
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

  /** Whether CreateQueue or SetQueueAttributes has been called for the queue. */
  boolean isCreated() {
    return label(DELAY) != null;
  }

  long delaySeconds() {
    return checked(DELAY, requireNonNullElse(label(DELAY), "0"), 0, Messages.DELAY_SECONDS_MAX);
  }

  long waitSeconds() {
    return checked(WAIT, requireNonNullElse(label(WAIT), "0"), 0, WAIT_SECONDS_MAX);
  }

  @Nullable Redrive redrive() {
    String json = label(REDRIVE);
    return json == null ? null : Redrive.parse(json);
  }

  Map<String, String> attributes() {
    Map<String, String> attributes = new LinkedHashMap<>();
    attributes.put(VISIBILITY, Long.toString(PolicyInForce.of(policy).leaseMillis() / 1000));
    attributes.put(DELAY, Long.toString(delaySeconds()));
    attributes.put(WAIT, Long.toString(waitSeconds()));
    attributes.put("MaximumMessageSize", Integer.toString(Limits.PAYLOAD_BYTES_MAX));
    attributes.put("MessageRetentionPeriod", "1209600");
    String redrive = label(REDRIVE);
    if (redrive != null) {
      attributes.put(REDRIVE, redrive);
    }
    return attributes;
  }

  /** The change of policy that sets these attributes of the queue. */
  PolicyChange changeFor(String queue, Map<String, String> attributes) {
    Map<String, String> labels = new TreeMap<>(requireNonNullElse(policy.labels(), Map.of()));
    labels.putIfAbsent(PREFIX + DELAY, "0");
    Long leaseMillis = null;
    List<Long> retryMillis = policy.retryMillis() == null ? retriesFor(RECEIVES_DEFAULT) : null;
    for (Map.Entry<String, String> attribute : attributes.entrySet()) {
      String name = attribute.getKey();
      String value = attribute.getValue();
      switch (name) {
        case VISIBILITY ->
            leaseMillis = Math.max(1, 1000 * checked(name, value, 0, VISIBILITY_SECONDS_MAX));
        case DELAY ->
            labels.put(
                PREFIX + name, Long.toString(checked(name, value, 0, Messages.DELAY_SECONDS_MAX)));
        case WAIT ->
            labels.put(PREFIX + name, Long.toString(checked(name, value, 0, WAIT_SECONDS_MAX)));
        case REDRIVE -> retryMillis = setRedrive(queue, value, labels);
        case "FifoQueue",
            "ContentBasedDeduplication",
            "DeduplicationScope",
            "FifoThroughputLimit" -> {
          if (!value.equalsIgnoreCase("false")) {
            throw QueueNames.fifoRefusal();
          }
        }
        default -> {
          if (!IGNORED.contains(name)) {
            throw SqsError.of(400, "InvalidAttributeName", "unknown attribute " + name);
          }
        }
      }
    }
    return new PolicyChange(
        new Policy(retryMillis, leaseMillis, null, null, null, null, null, null, null, labels),
        List.of());
  }

  /** Returns the retries that let a message be received often enough to be moved. */
  private static List<Long> setRedrive(String queue, String json, Map<String, String> labels) {
    if (json.isEmpty()) {
      labels.remove(PREFIX + REDRIVE);
      return retriesFor(RECEIVES_DEFAULT);
    }
    Redrive redrive = Redrive.parse(json);
    if (redrive.target().equals(queue)) {
      throw SqsError.invalid("deadLetterTargetArn must name another queue");
    }
    labels.put(PREFIX + REDRIVE, redrive.toText());
    return retriesFor(redrive.receivesMax());
  }

  /** SQS has no backoff. Past the receives that the queue expects, the usual one takes over. */
  private static List<Long> retriesFor(int receives) {
    List<Long> retries = new ArrayList<>(Collections.nCopies(receives, 0L));
    retries.addAll(DEFAULTS.retryMillis());
    return retries;
  }

  private @Nullable String label(String name) {
    return policy.labels() == null ? null : policy.labels().get(PREFIX + name);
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
