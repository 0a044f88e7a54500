package io.tidewater.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.bench.Workloads;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadParserTest {
  private static final Path SHIPPED = Path.of("../../workloads");

  @Test
  void everyShippedWorkloadParsesAndHasConditions() throws IOException {
    try (Stream<Path> files = Files.walk(SHIPPED)) {
      assertThat(files.filter(file -> file.toString().endsWith(".json")))
          .isNotEmpty()
          .allSatisfy(file ->
              assertThat(WorkloadParser.parse(Files.readAllBytes(file), 1, null).conditions())
                  .isNotEmpty());
    }
  }

  @Test
  void byteOrderMarksAndWindowsLineEndsAreFine() throws IOException {
    String text = "\uFEFF" + Files.readString(SHIPPED.resolve("smoke.json")).replace("\n", "\r\n");
    for (var charset : List.of(StandardCharsets.UTF_8, StandardCharsets.UTF_16LE)) {
      assertThat(WorkloadParser.parse(text.getBytes(charset), 1, null).producers()).isEqualTo(4);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          /colour                 | 1                        | unknown key colour
          /format                 | 2                        | format must be 1
          /producers              | 1.5                      | producers must be a whole number
          /rate                   | [[5, 1]]                 | rate[0][0] must be 0
          /rate                   | [[0, 1], [0, 2]]         | rate[1][0] must be after
          /downstreams/db         | 0                        | downstreams.db must be a number above 0
          /groups/0/fial          | 0.1                      | unknown key groups[0].fial
          /groups/0/fail          | 1.1                      | groups[0].fail must be a number from 0 to 1
          /groups/0/calls         | ['dbs']                  | groups[0].calls[0] must be one of [db]
          /groups/0/payload_bytes | {'uniform': [10, 99]}    | groups[0].payload_bytes.uniform[0] must be
          /groups/0/handler_ms    | {'mix': [[0.5, 1]]}      | weights add to 1
          /groups/0/handler_ms    | {'normal': [1, 2]}       | unknown key groups[0].handler_ms.normal
          /groups/0/delay         | {'share': 1}             | either for_s or until_s
          /pools/0/changes        | [{'at_s': 1, 'do': 'x'}] | pools[0].changes[0].do must be one of
          /pass                   | [{'metric': 'backlog'}]  | pass[0] must be a condition with min or max
          /pass | [{'metric': 'wait_ms', 'max': 1}]          | pass[0].p is missing
          /pass | [{'metric': 'backlog', 'p': 9, 'max': 1}]  | pass[0].p must be left out for backlog
          """)
  void aMistakeIsNamed(String pointer, String value, String message) {
    assertThatThrownBy(() -> Workloads.with(pointer, value))
        .isInstanceOf(WorkloadException.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "[]", "{\"format\": 1,}", "{\"seed\": 1, \"seed\": 2}", "{} {}"})
  void whatIsNoWorkloadIsRefused(String text) {
    assertThatThrownBy(() -> WorkloadParser.parse(text.getBytes(StandardCharsets.UTF_8), 1, null))
        .isInstanceOf(WorkloadException.class);
  }

  @Test
  void scalingShrinksLoadButNeverTheBounds() {
    byte[] json = Workloads.json("/pass", "[{'metric': 'backlog', 'max': 100}]");
    Workload twice = WorkloadParser.parse(json, 2, null);
    assertThat(twice.rate().at(0)).isEqualTo(2_000);
    assertThat(twice.downstreams().getFirst().capacity().at(0)).isEqualTo(200);
    assertThat(twice.pools().getFirst().workers()).isEqualTo(8);
    assertThat(twice.conditions().getFirst().max()).isEqualTo(200);
    assertThat(twice.dispatchBytes()).isEqualTo(32_000_000);
    Workload tiny = WorkloadParser.parse(json, 0.01, null);
    assertThat(tiny.producers()).isEqualTo(1);
    assertThat(tiny.diskBytes()).isEqualTo(1_000_000_000);
  }
}
