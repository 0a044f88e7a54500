package io.tidewater.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.protocol.Limits;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;

/**
 * Reads a JSON document as a stream, with errors that name the field. Each reading method takes the
 * value at which the input stands.
 */
public final class JsonInput {
  public static final int NESTING_MAX = 16;

  /** Names, values and brackets: enough for the longest batch, with five fields a job. */
  private static final int TOKENS_MAX = 1_250_000;

  /** More than the largest payload takes in Base64. */
  private static final int STRING_CHARS_MAX = 2 << 20;

  private static final int OBJECT_OVERHEAD_BYTES = 320;
  private static final int FIELD_OVERHEAD_BYTES = 48;
  private static final long EACH_BYTE = 0x0101010101010101L;

  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(NESTING_MAX)
                  .maxNameLength(8 << 10)
                  .maxNumberLength(64)
                  .maxTokenCount(TOKENS_MAX)
                  .build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private final JsonParser parser;
  private boolean enteredEmptyArray;

  private JsonInput(JsonParser parser) {
    this.parser = parser;
  }

  /** Reads the one value that the first {@code length} bytes hold. No bytes read as {@code {}}. */
  public static <T> T read(byte[] bytes, int length, Function<JsonInput, T> reader) {
    if (length == 0) {
      return read(new byte[] {'{', '}'}, 2, reader);
    }
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), bytes, 0, length)) {
      parser.nextToken();
      T value = reader.apply(new JsonInput(parser));
      if (parser.nextToken() != null) {
        throw new BadJsonException("malformed JSON: there is more after the end of the object");
      }
      return value;
    } catch (StreamConstraintsException e) {
      throw new BadJsonException("the JSON is past a limit: " + e.getOriginalMessage());
    } catch (JacksonException e) {
      String where = e.getLocation() == null ? "" : " at byte " + e.getLocation().getByteOffset();
      // The parser goes on to name settings of its own, which no sender can change.
      String why =
          e.getOriginalMessage().replaceFirst("(: enable `| \\(not recognized as one).*", "");
      throw new BadJsonException("malformed JSON" + where + ": " + why);
    }
  }

  /**
   * A generous guess at the memory that reading these bytes takes beyond their own size. Three
   * bytes, <code>{},</code>, become a job and its result. Punctuation inside strings is counted
   * too, as telling it apart would cost as much as parsing.
   */
  public static long overheadOf(byte[] json, int from, int to) {
    ByteBuffer words = ByteBuffer.wrap(json);
    long objects = 0;
    long fields = 0;
    int at = from;
    for (; at <= to - Long.BYTES; at += Long.BYTES) {
      objects += count(words.getLong(at), '{');
      fields += count(words.getLong(at), ':');
    }
    for (; at < to; at++) {
      objects += count(json[at], '{');
      fields += count(json[at], ':');
    }
    return OBJECT_OVERHEAD_BYTES * objects + FIELD_OVERHEAD_BYTES * fields;
  }

  /** Among eight bytes, with no branch. A search would stop at each colon of a payload of JSON. */
  private static int count(long bytes, char wanted) {
    long differences = bytes ^ (EACH_BYTE * wanted);
    long lowBits = 0x7f * EACH_BYTE;
    return Long.bitCount(~(((differences & lowBits) + lowBits) | differences | lowBits));
  }

  /** Enters an object. Returns the name of its first field that is not null, or null if none. */
  public @Nullable String firstField() {
    beginObject();
    return nextField();
  }

  /** Moves to the value of the next field that is not null. Returns null at the object's end. */
  public @Nullable String nextField() {
    String name = nextFieldEvenIfNull();
    while (name != null && isNull()) {
      name = nextFieldEvenIfNull();
    }
    return name;
  }

  /** PHP writes an empty object as {@code []}, which is accepted. */
  public void beginObject() {
    if (!parser.hasToken(JsonToken.START_OBJECT)) {
      String path = path();
      enteredEmptyArray =
          parser.hasToken(JsonToken.START_ARRAY) && parser.nextToken() == JsonToken.END_ARRAY;
      require(enteredEmptyArray ? null : path + " must be an object");
    }
  }

  public @Nullable String nextFieldEvenIfNull() {
    if (enteredEmptyArray) {
      enteredEmptyArray = false;
      return null;
    }
    String name = parser.nextName();
    if (name != null) {
      parser.nextToken();
    }
    return name;
  }

  public boolean isNull() {
    return parser.hasToken(JsonToken.VALUE_NULL);
  }

  public boolean isString() {
    return parser.hasToken(JsonToken.VALUE_STRING);
  }

  public <T> List<T> list(int sizeMax, Function<JsonInput, T> item) {
    expect(parser.hasToken(JsonToken.START_ARRAY), "an array");
    String path = path();
    List<T> items = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (items.size() == sizeMax) {
        throw new BadJsonException(path + " must have at most " + sizeMax + " items");
      }
      items.add(item.apply(this));
    }
    return items;
  }

  public <T> Map<String, T> map(int sizeMax, Function<JsonInput, T> value) {
    String path = path();
    Map<String, T> entries = new LinkedHashMap<>();
    for (String name = firstField(); name != null; name = nextField()) {
      if (entries.size() == sizeMax) {
        throw new BadJsonException(path + " must have at most " + sizeMax + " entries");
      }
      entries.put(name, value.apply(this));
    }
    return entries;
  }

  /** Such a string is never copied out of the parser, and can only be passed over. */
  public boolean isOverlongString() {
    return isString() && parser.getStringLength() > STRING_CHARS_MAX;
  }

  private void expectString() {
    expect(isString(), "a string");
    expect(!isOverlongString(), "at most " + STRING_CHARS_MAX + " characters");
  }

  public String string() {
    expectString();
    return parser.getString();
  }

  /** A queue's or type's name. */
  public String name() {
    String name = string();
    require(Limits.checkName(path(), name));
    return name;
  }

  private static void require(@Nullable String problem) {
    if (problem != null) {
      throw new BadJsonException(problem);
    }
  }

  /** A string as UTF-8, or null if it has half a surrogate pair and so has no such form. */
  public byte @Nullable [] utf8() {
    expectString();
    try {
      ByteBuffer bytes =
          UTF_8
              .newEncoder()
              .encode(
                  CharBuffer.wrap(
                      parser.getStringCharacters(),
                      parser.getStringOffset(),
                      parser.getStringLength()));
      byte[] exact = new byte[bytes.remaining()];
      bytes.get(exact);
      return exact;
    } catch (CharacterCodingException e) {
      return null;
    }
  }

  /** A whole number. Many languages write one as {@code 1500.0}, which is accepted. */
  public long integer() {
    if (parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
      expect(parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER, "within 64 bits");
      return parser.getLongValue();
    }
    expect(parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT), "a whole number");
    double value = parser.getDoubleValue();
    expect(value == Math.rint(value) && Math.abs(value) < 0x1p53, "a whole number");
    return (long) value;
  }

  public long integer(long min, long max) {
    long value = integer();
    if (value < min || value > max) {
      throw invalid("must be from " + min + " to " + max + ", got " + value);
    }
    return value;
  }

  /** Milliseconds since 1970. */
  public long time() {
    long millis = integer();
    require(Limits.checkTime(path(), millis));
    return millis;
  }

  public double positiveNumber() {
    expect(parser.currentToken().isNumeric(), "a number");
    double value = parser.getDoubleValue();
    expect(value > 0 && Double.isFinite(value), "greater than 0");
    return value;
  }

  public boolean bool() {
    expect(parser.currentToken().isBoolean(), "true or false");
    return parser.getBooleanValue();
  }

  /** The names, values and brackets so far. */
  public long tokensRead() {
    return parser.currentTokenCount();
  }

  public void skip() {
    parser.skipChildren();
  }

  public BadJsonException unknownField() {
    return new BadJsonException("unknown field " + path());
  }

  public BadJsonException invalid(String problem) {
    return new BadJsonException(path() + " " + problem);
  }

  private void expect(boolean met, String what) {
    if (!met) {
      throw invalid("must be " + what);
    }
  }

  /** Such as {@code jobs[3].type}. */
  private String path() {
    StringBuilder path = new StringBuilder();
    for (TokenStreamContext at = parser.streamReadContext(); at != null; at = at.getParent()) {
      if (at.inObject() && at.hasCurrentName()) {
        path.insert(0, "." + at.currentName());
      } else if (at.inArray() && at.hasCurrentIndex()) {
        path.insert(0, "[" + at.getCurrentIndex() + "]");
      }
    }
    return path.isEmpty() ? "the JSON value" : path.substring(path.charAt(0) == '.' ? 1 : 0);
  }
}
