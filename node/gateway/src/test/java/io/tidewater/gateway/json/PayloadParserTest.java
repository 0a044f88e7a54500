package io.tidewater.gateway.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PayloadParserTest {
  private static final List<String> SOUND =
      Stream.of(
              "a",
              "plain words",
              "{:}",
              "\\\"",
              "\\\\",
              "\\/",
              "\\n",
              "\\b\\f\\r\\t",
              "é",
              "中",
              "😀",
              "\177",
              "\\u0000",
              "\\u007f",
              "\\u0080",
              "\\u07FF",
              "\\u0800",
              "\\uffff",
              "\\ufffd",
              "\\ud83d\\ude00",
              "\\udbff\\udfff")
          .map(piece -> new String(piece.getBytes(UTF_8), ISO_8859_1))
          .toList();
  private static final List<String> FAULTY =
      List.of(
          "\"",
          "\\",
          "\\x",
          "\n",
          "\0",
          "\\u12",
          "\\ug000",
          "\\ud800",
          "\\udc00",
          "\200",
          "\303",
          "\344\270",
          "\300\200",
          "\355\240\200",
          "\377");

  /** A leading space sends a document to Jackson's own parser. */
  @Test
  void everyStringReadsAsJacksonReadsIt() {
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int i = 0; i < 20_000; i++) {
      StringBuilder json = new StringBuilder("\"payload\":\"");
      for (int pieces = random.nextInt(12); pieces > 0; pieces--) {
        List<String> from = random.nextInt(20) == 0 ? FAULTY : SOUND;
        json.append(from.get(random.nextInt(from.size())));
      }
      json.append(List.of("\"}", "\",\"id\":\"né\"}", "\",\"id\":\"x\"}", "").get(i % 4));
      String expected = outcomeOf(" {\"type\":\"t\"," + json);
      assertThat(outcomeOf("{ \"type\":\"t\"," + json)).as("%s", json).isEqualTo(expected);
      refused += expected.startsWith("null") ? 0 : 1;
    }
    assertThat(refused).isBetween(2_000, 18_000);
  }

  @Test
  void aLongPayloadAndAnotherEncodingStillRead() {
    String text = "é\\n".repeat(100_000);
    String json = "{\"type\":\"t\",\"payload\":\"" + text + "\"}";
    for (byte[] bytes : List.of(json.getBytes(UTF_8), json.getBytes(UTF_16LE))) {
      assertThat(read(bytes).job().payload()).isEqualTo("é\n".repeat(100_000).getBytes(UTF_8));
    }
  }

  @Test
  void punctuationIsChargedWhereverItStands() {
    byte[] json = "{\"a\":{\"é;\":[{},{\"z\":1}]}}:".getBytes(UTF_8);
    assertThat(JsonInput.overheadOf(json, 0, json.length)).isEqualTo(4 * 320 + 4 * 48);
    assertThat(JsonInput.overheadOf(json, 1, json.length - 1)).isEqualTo(3 * 320 + 3 * 48);
  }

  private static String outcomeOf(String latin1) {
    try {
      JobReader.Item item = read(latin1.getBytes(ISO_8859_1));
      return item.problem() + item.job().id() + Arrays.toString(item.job().payload());
    } catch (BadJsonException e) {
      return e.toString();
    }
  }

  private static JobReader.Item read(byte[] json) {
    return new JobReader("default", null, Map.of()).read(json);
  }
}
