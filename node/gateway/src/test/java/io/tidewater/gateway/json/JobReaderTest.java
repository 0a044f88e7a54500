package io.tidewater.gateway.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JobReaderTest {
  private static JobReader.Item read(String json) {
    return new JobReader("default", null, Map.of("traceparent", "outer"))
        .read(json.replace('\'', '"').getBytes(UTF_8));
  }

  @Test
  void whatIsLeftOutOrNullTakesItsDefault() {
    JobReader.Item item = read("{'type':'t','id':null,'delay_ms':1500.0}");
    assertThat(item.problem()).isNull();
    assertThat(item.job())
        .usingRecursiveComparison()
        .isEqualTo(
            new NewJob("", "default", "t", 1500, 0, Map.of("traceparent", "outer"), new byte[0]));
  }

  @Test
  void aDelayThatHasPassedIsNone() {
    JobReader.Item item = read("{'type':'t','delay_ms':-1000}");
    assertThat(item.problem()).isNull();
    assertThat(item.job().delayMillis()).isZero();
  }

  @Test
  void aJobsOwnHeadersWin() {
    assertThat(read("{'type':'t','headers':{'traceparent':'own'}}").job().headers())
        .isEqualTo(Map.of("traceparent", "own"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'payload':'x'}                                   | type is required
          {'type':'*'}                                      | type must not be *
          {'type':'t','id':''}                              | id must be 1 to 256 bytes
          {'type':'t','delay_ms':9999999999999}             | delay_ms must be from 0
          {'type':'t','payload':'\\ud800'}                  | payload must be valid Unicode
          {'type':'t','payload_base64':'!'}                 | payload_base64 must be Base64
          {'type':'t','payload':'','payload_base64':''}     | must not both be given
          """)
  void anInvalidJobNamesItsField(String json, String problem) {
    assertThat(read(json).problem()).contains(problem);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'type':'t','paylod':'x'}                         | unknown field paylod
          {'type':'t','payload':{'a':1}}                    | payload must be a string
          {'type':'t','headers':{'a':1}}                    | headers.a must be a string
          {'type':'t','delay_ms':0.5}                       | delay_ms must be a whole number
          {'type':'t','delay_ms':99999999999999999999}      | delay_ms must be within 64 bits
          {'type':'t','type':'u'}                           | type
          {'type':'t'} {}                                   | more after the end
          {'type':                                          | malformed JSON
          [1]                                               | must be an object
          """)
  void aMalformedRecordNamesItsField(String json, String message) {
    assertThatThrownBy(() -> read(json))
        .isInstanceOf(BadJsonException.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void anyPayloadSurvivesBeingWrittenAndRead(int seed) {
    Random random = new Random(seed);
    for (int round = 0; round < 200; round++) {
      int bound = List.of(0x80, 0x100, 0x11_0000).get(seed % 3);
      int[] text = random.ints(random.nextInt(300), round % 2 == 0 ? 0 : '#', bound).toArray();
      byte[] payload = new String(text, 0, text.length).getBytes(seed > 3 ? ISO_8859_1 : UTF_8);
      Job job = new Job("i", "q", "t", 1, 1, Map.of(), payload);
      String written =
          JobForms.of(new JobView(new JobKey(1, 1), job, JobView.State.WAITING, 0, 0, "")).toText();
      String record = written.substring(0, written.lastIndexOf(",\"enqueued_at_ms\"")) + "}";
      assertThat(new JobReader("q", null, Map.of()).read(record.getBytes(UTF_8)).job().payload())
          .isEqualTo(payload);
    }
  }
}
