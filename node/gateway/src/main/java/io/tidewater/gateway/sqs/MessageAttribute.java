package io.tidewater.gateway.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.gateway.json.JsonInput;
import io.tidewater.gateway.json.JsonObject;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * A message attribute, which is stored as a job header. A plain string keeps its name, so workers
 * of every kind see the same {@code traceparent}; any other is {@code sqs:NAME = TYPE VALUE}.
 *
 * @param value in Base64 if the type is binary
 */
record MessageAttribute(String dataType, String value) {
  private static final int COUNT_MAX = 10;
  private static final String TYPED = "sqs:";
  private static final Pattern NAME = Pattern.compile("[\\w.-]{1,256}");
  private static final Pattern DATA_TYPE =
      Pattern.compile("(String|Number|Binary)(\\.\\S{1,249})?");

  static MessageAttribute read(JsonInput in) {
    String dataType = "";
    String text = "";
    String binary = "";
    for (String field = in.firstField(); field != null; field = in.nextField()) {
      switch (field) {
        case "DataType" -> dataType = in.string();
        case "StringValue" -> text = in.string();
        case "BinaryValue" -> binary = in.string();
        default -> in.skip();
      }
    }
    return new MessageAttribute(dataType, dataType.startsWith("Binary") ? binary : text);
  }

  static void addToHeaders(Map<String, MessageAttribute> attributes, Map<String, String> headers) {
    if (attributes.size() > COUNT_MAX) {
      throw SqsError.invalid(
          "MessageAttributes must be at most " + COUNT_MAX + ", got " + attributes.size());
    }
    attributes.forEach((name, attribute) -> {
      if (!attribute.isValidAs(name)) {
        throw SqsError.invalid(
            "message attribute "
                + name
                + " needs a name of letters, digits and _-., a DataType of String, Number or Binary, and a value of that type");
      }
      boolean plain = attribute.dataType.equals("String");
      headers.put(
          plain ? name : TYPED + name,
          plain ? attribute.value : attribute.dataType + " " + attribute.value);
    });
  }

  /** The headers that were asked for and that SQS can express. */
  static Map<String, MessageAttribute> fromHeaders(
      Map<String, String> headers, List<String> wanted) {
    if (headers.isEmpty() || wanted.isEmpty()) {
      return Map.of();
    }
    Map<String, MessageAttribute> attributes = new LinkedHashMap<>();
    headers.forEach((key, value) -> {
      int space = value.indexOf(' ');
      boolean typed = key.startsWith(TYPED) && space > 0;
      String name = typed ? key.substring(TYPED.length()) : key;
      MessageAttribute attribute =
          typed
              ? new MessageAttribute(value.substring(0, space), value.substring(space + 1))
              : new MessageAttribute("String", value);
      if (attribute.isValidAs(name)
          && wanted.stream().anyMatch(pattern -> matches(pattern, name))) {
        attributes.put(name, attribute);
      }
    });
    return attributes;
  }

  /** The checksum that SDKs verify. */
  static String md5Of(Map<String, MessageAttribute> attributes) {
    MessageDigest md5 = Digests.md5();
    new TreeMap<>(attributes)
        .forEach((name, attribute) -> {
          addWithLength(md5, name.getBytes(UTF_8));
          addWithLength(md5, attribute.dataType.getBytes(UTF_8));
          md5.update((byte) (attribute.isBinary() ? 2 : 1));
          addWithLength(md5, attribute.bytes());
        });
    return HexFormat.of().formatHex(md5.digest());
  }

  JsonObject toJson() {
    return out -> {
      out.writeStringProperty("DataType", dataType);
      out.writeStringProperty(isBinary() ? "BinaryValue" : "StringValue", value);
    };
  }

  private boolean isValidAs(String name) {
    if (!NAME.matcher(name).matches() || !DATA_TYPE.matcher(dataType).matches()) {
      return false;
    }
    try {
      return bytes().length > 0 && UTF_8.newEncoder().canEncode(dataType + value);
    } catch (IllegalArgumentException notBase64) {
      return false;
    }
  }

  private boolean isBinary() {
    return dataType.startsWith("Binary");
  }

  private byte[] bytes() {
    return isBinary() ? Base64.getDecoder().decode(value) : value.getBytes(UTF_8);
  }

  private static boolean matches(String pattern, String name) {
    return pattern.equals("All")
        || pattern.equals("*")
        || pattern.equals(name)
        || (pattern.endsWith(".*") && name.startsWith(pattern.substring(0, pattern.length() - 2)));
  }

  private static void addWithLength(MessageDigest digest, byte[] bytes) {
    digest.update(ByteBuffer.allocate(4).putInt(bytes.length).array());
    digest.update(bytes);
  }
}
