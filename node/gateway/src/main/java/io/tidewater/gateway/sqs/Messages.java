package io.tidewater.gateway.sqs;

import static io.tidewater.protocol.SqsMessage.MOVED_HEADER;
import static io.tidewater.protocol.SqsMessage.RECEIVES_HEADER;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.gateway.json.JobForms;
import io.tidewater.gateway.json.JsonObject;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.SqsLabels;
import io.tidewater.protocol.SqsMessage;
import io.tidewater.protocol.TypeName;
import java.util.Base64;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns messages into jobs, and jobs into messages. */
final class Messages {
  static final long DELAY_SECONDS_MAX = SqsLabels.DELAY_SECONDS_MAX;

  private static final String DEFAULT_TYPE = "default";
  private static final String TRACE_HEADER = "sqs-system:AWSTraceHeader";

  /** A group that the job's type does not tell. */
  private static final String GROUP_HEADER = "sqs-system:Group";

  /** The names of the headers that came from the HTTP request, and so are not attributes. */
  private static final String IMPLIED_HEADER = "sqs-system:Implied";

  private static final Pattern ID = Pattern.compile("\\p{Graph}{1,128}");
  private static final Pattern UUID_SHAPE =
      Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  private Messages() {}

  /** The job's ID is empty unless the message has a deduplication ID. */
  static NewJob toJob(
      SqsInput message,
      String queue,
      QueueSettings settings,
      Map<String, String> traceHeaders,
      @Nullable String awsTraceId) {
    byte[] body = message.messageBody;
    if (body == null || !isLegalInXml(body)) {
      throw SqsError.of(
          400, "InvalidMessageContents", "MessageBody has a character that XML does not allow");
    }
    if (body.length == 0) {
      throw SqsError.missing("MessageBody");
    }
    Map<String, String> headers = new LinkedHashMap<>();
    MessageAttribute.addToHeaders(message.messageAttributes, headers);
    MessageAttribute trace = message.systemAttributes.get("AWSTraceHeader");
    if (trace != null) {
      headers.put(TRACE_HEADER, trace.value());
    }
    if (!traceHeaders.isEmpty()
        && Collections.disjoint(traceHeaders.keySet(), message.messageAttributes.keySet())) {
      Map<String, String> traced = new LinkedHashMap<>(headers);
      traced.putAll(traceHeaders);
      traced.put(IMPLIED_HEADER, String.join(" ", traceHeaders.keySet()));
      headers = Limits.fitAnyJob(traced) ? traced : headers;
    }
    if (trace == null && awsTraceId != null) {
      Map<String, String> traced = new LinkedHashMap<>(headers);
      traced.put(TRACE_HEADER, awsTraceId);
      headers = Limits.fitAnyJob(traced) ? traced : headers;
    }
    String deduplicationId = checkedId(message, "MessageDeduplicationId");
    String group = checkedId(message, "MessageGroupId");
    long delaySeconds = settings.delaySeconds();
    if (Fifo.is(queue)) {
      String id = Fifo.idOf(message, queue, body, group, deduplicationId);
      return new NewJob(id, queue, DEFAULT_TYPE, 1000 * delaySeconds, 0, headers, body);
    }
    String type = group == null || group.equals(TypeName.ANY) ? DEFAULT_TYPE : group;
    if (group != null && type.equals(DEFAULT_TYPE)) {
      headers.put(GROUP_HEADER, group);
    }
    return new NewJob(
        deduplicationId == null ? "" : queue + ":" + deduplicationId,
        queue,
        type,
        1000 * message.number("DelaySeconds", 0, DELAY_SECONDS_MAX, delaySeconds),
        0,
        headers,
        body);
  }

  static SqsMessage whatIsLeftToQueue(SqsInput message, String queue) {
    return new SqsMessage(
        Fifo.is(queue) || !message.has("DelaySeconds"),
        Fifo.is(queue) && message.optional("MessageDeduplicationId") == null);
  }

  /** The checksums that answer a send. */
  static JsonObject checksumsOf(SqsInput message, NewJob job) {
    String body = Digests.md5Of(job.payload());
    Map<String, MessageAttribute> attributes = message.messageAttributes;
    return out -> {
      out.writeStringProperty("MD5OfMessageBody", body);
      if (!attributes.isEmpty()) {
        out.writeStringProperty("MD5OfMessageAttributes", MessageAttribute.md5Of(attributes));
      }
    };
  }

  /** {@code own} is the job's {@link SqsMessage#ID_HEADER}. */
  static String messageIdOf(String jobId, @Nullable String own) {
    if (own != null && !own.isEmpty()) {
      return own;
    }
    // Frameworks insist on a UUID, so any other job ID is hashed into one.
    return UUID_SHAPE.matcher(jobId).matches()
        ? jobId
        : UUID.nameUUIDFromBytes(jobId.getBytes(UTF_8)).toString();
  }

  /** The headers of its copy in a dead-letter queue. */
  static Map<String, String> headersIn(String queue, Delivery delivery, ClusterMap map) {
    Job job = delivery.job();
    Map<String, String> headers = new LinkedHashMap<>(job.headers());
    headers.putIfAbsent(SqsMessage.ID_HEADER, messageIdOf(job.id(), null));
    // The receive that moves it gives it to nobody.
    headers.put(RECEIVES_HEADER, Integer.toString(receivesOf(delivery) - 1));
    headers.put(MOVED_HEADER, (Fifo.is(queue) ? "" : sentAtOf(job)) + " " + job.queue());
    NewJob copy = new NewJob("-", queue, job.type(), 0, 0, headers, job.payload());
    String problem = map.allowsExtraHeadersOfMoves() ? Limits.checkMoved(copy) : Limits.check(copy);
    return problem == null ? headers : job.headers();
  }

  static JsonObject toMessage(Delivery delivery, SqsInput request, long nowMillis) {
    Job job = delivery.job();
    boolean text = JobForms.isUtf8(job.payload());
    byte[] body = text ? job.payload() : Base64.getEncoder().encode(job.payload());
    Map<String, MessageAttribute> attributes =
        new LinkedHashMap<>(
            MessageAttribute.fromHeaders(job.headers(), request.messageAttributeNames));
    for (String implied : job.headers().getOrDefault(IMPLIED_HEADER, "").split(" ", -1)) {
      attributes.remove(implied);
    }
    if (!text) {
      attributes.put("tidewater.encoding", new MessageAttribute("String", "base64"));
    }
    String firstId = job.headers().get(SqsMessage.ID_HEADER);
    return out -> {
      out.writeStringProperty("MessageId", messageIdOf(job.id(), firstId));
      out.writeStringProperty("ReceiptHandle", delivery.lease().toString());
      out.writeStringProperty("MD5OfBody", Digests.md5Of(body));
      out.writeName("Body");
      out.writeUTF8String(body, 0, body.length);
      if (!request.attributeNames.isEmpty()) {
        SqsReplies.strings("Attributes", systemAttributesOf(delivery, request, nowMillis))
            .writeFields(out);
      }
      if (!attributes.isEmpty()) {
        out.writeStringProperty("MD5OfMessageAttributes", MessageAttribute.md5Of(attributes));
        out.writeObjectPropertyStart("MessageAttributes");
        attributes.forEach((name, attribute) -> attribute.toJson().writeAsField(out, name));
        out.writeEndObject();
      }
    };
  }

  private static Map<String, String> systemAttributesOf(
      Delivery delivery, SqsInput request, long nowMillis) {
    Job job = delivery.job();
    int receives = receivesOf(delivery);
    Map<String, String> all = new LinkedHashMap<>();
    all.put("ApproximateReceiveCount", Integer.toString(receives));
    all.put("SentTimestamp", sentAtOf(job));
    String moved = job.headers().get(MOVED_HEADER);
    if (moved != null) {
      all.put(
          "DeadLetterQueueSourceArn", QueueNames.arnOf(moved.substring(moved.indexOf(' ') + 1)));
    }
    // The time of the first receive is not kept; the due time is its lower bound.
    all.put(
        "ApproximateFirstReceiveTimestamp",
        Long.toString(receives == 1 ? nowMillis : Math.min(nowMillis, job.dueAtMillis())));
    all.put("SenderId", QueueNames.ACCOUNT);
    OrderedId ordered = OrderedId.parse(job.id());
    if (ordered != null && Fifo.is(job.queue())) {
      all.put("MessageGroupId", ordered.key());
      all.put("SequenceNumber", String.valueOf(job.sequence()));
    } else if (!job.type().equals(DEFAULT_TYPE) || job.headers().containsKey(GROUP_HEADER)) {
      all.put("MessageGroupId", job.headers().getOrDefault(GROUP_HEADER, job.type()));
    }
    String id = ordered == null ? job.id() : ordered.name();
    if (id.startsWith(job.queue() + ":")) {
      all.put("MessageDeduplicationId", id.substring(job.queue().length() + 1));
    }
    String trace = job.headers().get(TRACE_HEADER);
    if (trace != null) {
      all.put("AWSTraceHeader", trace);
    }
    all.keySet().removeIf(name -> !request.wantsAttribute(name));
    return all;
  }

  private static int receivesOf(Delivery delivery) {
    String earlier = delivery.job().headers().get(RECEIVES_HEADER);
    return delivery.lease().attempt()
        + (earlier != null && earlier.matches("[0-9]{1,9}") ? Integer.parseInt(earlier) : 0);
  }

  private static String sentAtOf(Job job) {
    String moved = job.headers().get(MOVED_HEADER);
    return moved == null || moved.startsWith(" ")
        ? Long.toString(job.enqueuedAtMillis())
        : moved.split(" ", 2)[0];
  }

  private static @Nullable String checkedId(SqsInput message, String name) {
    String id = message.optional(name);
    if (id != null && !ID.matcher(id).matches()) {
      throw SqsError.invalid(
          name + " must be 1 to 128 ASCII letters, digits and punctuation marks");
    }
    return id;
  }

  /** XML forbids most control characters, U+FFFE and U+FFFF. */
  private static boolean isLegalInXml(byte[] utf8) {
    for (int i = 0; i < utf8.length; i++) {
      byte b = utf8[i];
      if (b < ' ') {
        boolean control = b >= 0 && b != '\t' && b != '\n' && b != '\r';
        if (control
            || (b == (byte) 0xEF && utf8[i + 1] == (byte) 0xBF && utf8[i + 2] >= (byte) 0xBE)) {
          return false;
        }
      }
    }
    return true;
  }
}
