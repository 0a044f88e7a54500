package io.tidewater.gateway.sqs;

import io.tidewater.gateway.json.JsonInput;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a request, or of one entry in a batch. Those that no action uses are skipped,
 * since SDKs gain new ones.
 */
final class SqsInput {
  static final int ENTRIES_MAX = 10;

  private static final int ITEMS_READ_MAX = 256;
  private static final int WANTED_NAMES_MAX = 64;
  private static final int WANTED_CHARS_MAX = 4_096;
  private static final Pattern ENTRY_ID = Pattern.compile("[\\w-]{1,80}");

  private final Map<String, String> strings = new HashMap<>();
  private final Map<String, Long> numbers = new HashMap<>();
  private List<SqsInput> entries = List.of();

  /** Empty if it is absent, and null if it is not valid Unicode. */
  byte @Nullable [] messageBody = {};

  Map<String, MessageAttribute> messageAttributes = Map.of();
  Map<String, MessageAttribute> systemAttributes = Map.of();
  Map<String, String> queueAttributes = Map.of();
  Map<String, String> tags = Map.of();
  List<String> tagKeys = List.of();
  List<String> messageAttributeNames = List.of();
  final Set<String> attributeNames = new HashSet<>();

  static SqsInput read(JsonInput in) {
    return read(in, true);
  }

  private static SqsInput read(JsonInput in, boolean outermost) {
    SqsInput input = new SqsInput();
    for (String field = in.firstField(); field != null; field = in.nextField()) {
      switch (field) {
        case "QueueUrl",
            "QueueName",
            "QueueNamePrefix",
            "NextToken",
            "Id",
            "ReceiptHandle",
            "MessageGroupId",
            "MessageDeduplicationId" ->
            input.strings.put(field, in.string());
        case "DelaySeconds",
            "VisibilityTimeout",
            "WaitTimeSeconds",
            "MaxNumberOfMessages",
            "MaxResults" ->
            input.numbers.put(field, in.integer());
        case "MessageBody" -> input.messageBody = in.utf8();
        case "MessageAttributes" ->
            input.messageAttributes = in.map(ITEMS_READ_MAX, MessageAttribute::read);
        case "MessageSystemAttributes" ->
            input.systemAttributes = in.map(ITEMS_READ_MAX, MessageAttribute::read);
        case "Attributes" -> input.queueAttributes = in.map(ITEMS_READ_MAX, JsonInput::string);
        case "tags", "Tags" -> input.tags = in.map(ITEMS_READ_MAX, JsonInput::string);
        case "TagKeys" -> input.tagKeys = in.list(ITEMS_READ_MAX, JsonInput::string);
        case "MessageAttributeNames" ->
            input.messageAttributeNames = in.list(ITEMS_READ_MAX, JsonInput::string);
        case "AttributeNames", "MessageSystemAttributeNames" ->
            input.attributeNames.addAll(in.list(ITEMS_READ_MAX, JsonInput::string));
        case "Entries" -> {
          if (!outermost) {
            throw in.unknownField();
          }
          input.entries = in.list(ITEMS_READ_MAX, entry -> read(entry, false));
        }
        default -> in.skip();
      }
    }
    return input;
  }

  @Nullable String optional(String name) {
    return strings.get(name);
  }

  String required(String name) {
    String value = strings.get(name);
    if (value == null) {
      throw SqsError.missing(name);
    }
    return value;
  }

  boolean has(String number) {
    return numbers.containsKey(number);
  }

  long number(String name, long min, long max, long ifAbsent) {
    Long value = numbers.get(name);
    if (value != null && (value < min || value > max)) {
      throw SqsError.invalid(name + " must be from " + min + " to " + max + ", got " + value);
    }
    return value == null ? ifAbsent : value;
  }

  /** Only the names of the attributes that it asks for, since no budget counts a waiting poll. */
  SqsInput wantedNames() {
    List<String> all =
        Stream.concat(attributeNames.stream(), messageAttributeNames.stream()).toList();
    if (all.size() > WANTED_NAMES_MAX
        || all.stream().mapToLong(String::length).sum() > WANTED_CHARS_MAX) {
      throw SqsError.invalid(
          "the names of attributes must be at most %d, and %d characters in all"
              .formatted(WANTED_NAMES_MAX, WANTED_CHARS_MAX));
    }
    SqsInput names = new SqsInput();
    names.attributeNames.addAll(attributeNames);
    names.messageAttributeNames = messageAttributeNames;
    return names;
  }

  boolean wantsAttribute(String name) {
    return attributeNames.contains("All") || attributeNames.contains(name);
  }

  /** The entries of a batch, checked. */
  List<SqsInput> entries() {
    if (entries.isEmpty()) {
      throw SqsError.prefixed("EmptyBatchRequest", "Entries must not be empty");
    }
    if (entries.size() > ENTRIES_MAX) {
      throw SqsError.prefixed(
          "TooManyEntriesInBatchRequest",
          "Entries must be at most " + ENTRIES_MAX + ", got " + entries.size());
    }
    Set<String> ids = new HashSet<>();
    for (SqsInput entry : entries) {
      String id = entry.required("Id");
      if (!ENTRY_ID.matcher(id).matches()) {
        throw SqsError.prefixed(
            "InvalidBatchEntryId", "Id must be 1 to 80 letters, digits, hyphens and underscores");
      }
      if (!ids.add(id)) {
        throw SqsError.prefixed("BatchEntryIdsNotDistinct", "Id " + id + " is repeated");
      }
    }
    return entries;
  }
}
