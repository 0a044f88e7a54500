package io.tidewater.gateway.json;

import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.PolicyChange.Field;
import io.tidewater.protocol.TypeName;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Reads a merge: a field that is present is set, and one that is {@code null} is cleared. Here a
 * field's value is a policy that has only that field, and so is empty for {@code null}.
 */
public final class PolicyReader {
  /** Past every stated limit, so that {@link PolicyChange#check} is what explains those. */
  private static final int ITEMS_READ_MAX = 10_000;

  private PolicyReader() {}

  /** Takes bare fields, or a whole reply about the policy of that name, edited or not. */
  public static PolicyChange read(JsonInput in, TypeName target) {
    Map<Field, Policy> fields = new EnumMap<>(Field.class);
    Map<Field, Policy> own = null;
    PolicyAsRead asRead = null;
    boolean named = false;
    in.beginObject();
    for (String name = in.nextFieldEvenIfNull(); name != null; name = in.nextFieldEvenIfNull()) {
      switch (name) {
        case "queue", "type" -> {
          named = true;
          if (!in.string().equals(name.equals("queue") ? target.queue() : target.type())) {
            throw in.invalid("must be the same as in the path");
          }
        }
        case "own" -> own = readFields(in);
        case "as_read" -> asRead = PolicyAsRead.read(in);
        default -> readField(name, in, fields);
      }
    }
    if (own != null && asRead != null) {
      return changeOf(withEdits(own, fields, asRead));
    }
    if (named || own != null || asRead != null) {
      throw new BadJsonException(
          "a policy that is sent back needs both own and as_read; or send only the fields to set");
    }
    return changeOf(fields);
  }

  /** Takes a tenant's fields, or a whole reply about that tenant, edited or not. */
  public static PolicyChange readTenant(JsonInput in, String queue, String tenant) {
    Map<Field, Policy> fields = new EnumMap<>(Field.class);
    in.beginObject();
    for (String name = in.nextFieldEvenIfNull(); name != null; name = in.nextFieldEvenIfNull()) {
      switch (name) {
        case "queue", "tenant" -> {
          if (!in.string().equals(name.equals("queue") ? queue : tenant)) {
            throw in.invalid("must be the same as in the path");
          }
        }
        case "paused", "rate_per_s", "concurrency" -> readField(name, in, fields);
        default -> throw in.unknownField();
      }
    }
    return changeOf(fields);
  }

  /** A value in force that was not edited is left out, so that it goes on being inherited. */
  private static Map<Field, Policy> withEdits(
      Map<Field, Policy> own, Map<Field, Policy> inForce, PolicyAsRead asRead) {
    Map<Field, Policy> merged = new EnumMap<>(own);
    Stream.of(Field.values())
        .filter(asRead::wasOwn)
        .forEach(field -> merged.putIfAbsent(field, Policy.EMPTY));
    inForce.forEach((field, value) -> {
      if (!asRead.had(field, value)) {
        Policy rival = merged.put(field, value);
        if (rival != null
            && !rival.equals(value)
            && !(asRead.wasOwn(field) ? asRead.had(field, rival) : rival.equals(Policy.EMPTY))) {
          String name = JobForms.wordFor(field);
          throw new BadJsonException(name + " and own." + name + " were both changed, and differ");
        }
      }
    });
    return merged;
  }

  private static PolicyChange changeOf(Map<Field, Policy> fields) {
    return new PolicyChange(
        fields.values().stream().reduce(Policy.EMPTY, Policy::over),
        fields.keySet().stream().filter(field -> Policy.EMPTY.equals(fields.get(field))).toList());
  }

  private static Map<Field, Policy> readFields(JsonInput in) {
    Map<Field, Policy> fields = new EnumMap<>(Field.class);
    in.beginObject();
    for (String name = in.nextFieldEvenIfNull(); name != null; name = in.nextFieldEvenIfNull()) {
      readField(name, in, fields);
    }
    return fields;
  }

  private static void readField(String name, JsonInput in, Map<Field, Policy> into) {
    Field field =
        Stream.of(Field.values())
            .filter(each -> JobForms.wordFor(each).equals(name))
            .findFirst()
            .orElseThrow(in::unknownField);
    into.put(field, in.isNull() ? Policy.EMPTY : readValue(field, in));
  }

  private static Policy readValue(Field field, JsonInput in) {
    Policy none = Policy.EMPTY;
    return switch (field) {
      case RETRY_MS -> none.withRetries(in.list(ITEMS_READ_MAX, JsonInput::integer));
      case LEASE_MS -> none.withLease(in.integer());
      case MAX_RUN_MS -> none.withMaxRun(in.integer());
      case REMEMBER_MS -> none.withRemember(in.integer());
      case RATE_PER_S -> none.withRate(in.positiveNumber());
      case CONCURRENCY -> none.withConcurrency((int) in.integer(1, Integer.MAX_VALUE));
      case WEIGHT -> none.withWeight(in.positiveNumber());
      case PAUSED -> none.withPaused(in.bool());
      case QUEUE_QUOTA_BYTES -> none.withQueueQuota(in.integer());
      case EXPIRES_IN_MS -> none.withExpiry(in.integer());
      case KEY_CONCURRENCY ->
          none.withKeyConcurrency((int) in.integer(1, PolicyChange.KEY_CONCURRENCY_MAX));
      case KEEP_DEAD_MS -> none.withKeepDead(in.integer());
      case KEEP_FINISHED_MS -> none.withKeepFinished(in.integer());
      case LIMIT -> none.withLimit(in.string());
      case LABELS -> none.withLabels(in.map(ITEMS_READ_MAX, JsonInput::string));
    };
  }
}
