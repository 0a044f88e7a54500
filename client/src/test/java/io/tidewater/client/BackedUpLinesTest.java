package io.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.OrderedId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BackedUpLinesTest {
  private final List<Integer> edits = new ArrayList<>();

  @Test
  void aKeyHasNoHoleThoughItsJobsMoveSevenTimes(@TempDir Path folder) throws IOException {
    uncheckedKeysOf(new MovingLine(7), folder);
    assertThat(edits).containsExactly(3);
  }

  @Test
  void aKeyThatIsStillInTheLastRoundIsNotNamed(@TempDir Path folder) throws IOException {
    assertThat(uncheckedKeysOf(new MovingLine(6), folder)).isEmpty();
    assertThat(edits).containsExactly(3);
  }

  @Test
  void aKeyWhoseJobsMoveEightTimesIsNamedAndNoOther(@TempDir Path folder) throws IOException {
    assertThat(uncheckedKeysOf(new MovingLine(8), folder)).containsExactly("key");
    assertThat(edits).containsExactly(1, 3);
  }

  private List<String> uncheckedKeysOf(MovingLine line, Path folder) throws IOException {
    try (var lines = new BackedUpLines(folder)) {
      lines.add(List.of(MovingLine.STILL));
      lines.add(line.jobs);
      return lines.drain(
          line,
          page ->
              page.stream()
                  .filter(view -> view.job().type().equals("edit"))
                  .forEach(view -> edits.add((int) view.job().payload()[0])));
    }
  }

  /** Three edits move on after each reading. In the last, two finish once the first is copied. */
  private static final class MovingLine implements BackedUpLines.Source {
    static final JobView STILL = still(OrderedId.whole("still", "job"));

    private final int movesMax;
    private int moves;
    private List<JobView> jobs = after(0);

    MovingLine(int movesMax) {
      this.movesMax = movesMax;
    }

    @Override
    public List<JobView> readAgain(List<JobKey> keys) {
      if (moves < movesMax && keys.contains(jobs.get(0).key())) {
        jobs = after(++moves);
      }
      return Stream.concat(Stream.of(STILL), jobs.stream())
          .filter(view -> keys.contains(view.key()))
          .toList();
    }

    @Override
    public void readSuccessors(Departures gone, Backups.PartVisitor visitor) throws IOException {
      if (moves < movesMax) {
        visitor.visit(jobs);
      } else if (jobs.size() == 3) {
        visitor.visit(jobs.subList(0, 1));
        jobs = jobs.subList(2, 3);
        visitor.visit(jobs);
      }
    }

    private static List<JobView> after(int moves) {
      return IntStream.rangeClosed(1, 3).mapToObj(number -> edit(number, moves)).toList();
    }

    private static JobView still(String id) {
      var job = new Job(id, "q0", "other", 0, 0, Map.of(), new byte[0]);
      return new JobView(new JobKey(JobKey.hashOf(id), 0), job, JobView.State.WAITING, 0, 0, "");
    }

    private static JobView edit(int number, int moves) {
      String queue = "q" + moves % 2;
      String id = OrderedId.whole("key", queue + ":" + number);
      var job = new Job(id, queue, "edit", 0, 0, Map.of(), new byte[] {(byte) number});
      var key = new JobKey(JobKey.hashOf(id), 3L * moves + number);
      return new JobView(key, job, JobView.State.WAITING, 0, 0, "");
    }
  }
}
