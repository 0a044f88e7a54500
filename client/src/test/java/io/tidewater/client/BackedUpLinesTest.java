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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

final class BackedUpLinesTest {
  @Test
  void aKeyHasNoHoleThoughItsJobsMoveSevenTimes(@TempDir Path folder) throws IOException {
    assertThat(editsBackedUp(new MovingLine(7), folder)).containsExactly(3);
  }

  @Test
  @ExpectedToFail(value = "backup-leaves-gap-in-order-key", withExceptions = AssertionError.class)
  void norIfTheyMoveEightTimes(@TempDir Path folder) throws IOException {
    assertThat(editsBackedUp(new MovingLine(8), folder))
        .isIn(List.of(3), List.of(2, 3), List.of(1, 2, 3));
  }

  private static List<Integer> editsBackedUp(MovingLine line, Path folder) throws IOException {
    List<Integer> edits = new ArrayList<>();
    try (var lines = new BackedUpLines(folder)) {
      lines.add(line.jobs);
      lines.drain(line, page -> page.forEach(view -> edits.add((int) view.job().payload()[0])));
    }
    return edits;
  }

  /** Three edits move on after each reading. In the last, two finish once the first is copied. */
  private static final class MovingLine implements BackedUpLines.Source {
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
      return jobs.stream().filter(view -> keys.contains(view.key())).toList();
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

    private static JobView edit(int number, int moves) {
      String queue = "q" + moves % 2;
      String id = OrderedId.whole("key", queue + ":" + number);
      var job = new Job(id, queue, "edit", 0, 0, Map.of(), new byte[] {(byte) number});
      var key = new JobKey(JobKey.hashOf(id), 3L * moves + number);
      return new JobView(key, job, JobView.State.WAITING, 0, 0, "");
    }
  }
}
