package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.NodeStats.LogType;
import io.tidewater.protocol.TypeName;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FiguresTest {
  @Test
  void fortyThousandTypesAreAllListed() {
    Figures part = withOneJobEach(40_000, "chat.job.type.number.");

    assertThat(Figures.sum(List.of(part, part)).logTypes())
        .hasSize(40_000)
        .allMatch(type -> type.unfinished() == 2);
  }

  @Test
  void ofTooManyTypesTheLargestAreListedAndTheRestSummed() {
    var large = new Figures(List.of(), List.of(row("zebra", 9)), List.of());

    List<LogType> sum =
        Figures.sum(List.of(withOneJobEach(100_000, "x".repeat(100)), large)).logTypes();

    assertThat(sum).hasSizeLessThan(40_000).contains(row("zebra", 9));
    assertThat(sum.getFirst().name()).isEqualTo(TypeName.OTHERS);
    assertThat(sum.stream().mapToLong(LogType::unfinished).sum()).isEqualTo(100_009);
  }

  private static Figures withOneJobEach(int types, String prefix) {
    return new Figures(
        List.of(), IntStream.range(0, types).mapToObj(i -> row(prefix + i, 1)).toList(), List.of());
  }

  private static LogType row(String type, long jobs) {
    return new LogType(new TypeName("default", type), jobs, 0, 0, 0, 0, 0, 0, 0, 0);
  }
}
