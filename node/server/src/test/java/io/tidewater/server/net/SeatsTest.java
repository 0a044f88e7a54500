package io.tidewater.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.transport.TransportException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeatsTest {
  private static final Message WORK = new WorkerRequest.Poll(1, "q", List.of(), 1, 0, 0);
  private static final Message ENQUEUE =
      new ShardRequest.Enqueue(1, 1, 1, 1, new long[0], List.of());
  private static final Message STATS = new ControlRequest.GetStats(1, false, false);
  private static final Message MAP = new ControlRequest.FetchMap(1, 0, 0);

  private long nowMillis;
  private int evicted;
  private final Seats seats = new Seats(() -> 80, () -> nowMillis);

  /** The seats that a crowd of 200 gets. */
  private List<Seats.Seat> crowd(Message request) {
    List<Seats.Seat> kept = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      Seats.Seat seat = null;
      try {
        seat = seats.take(_ -> evicted++);
        seat.noteRequest(MAP);
        seat.noteRequest(request);
        kept.add(seat);
      } catch (TransportException _) {
        if (seat != null) {
          seat.leave();
        }
      }
    }
    return kept;
  }

  @Test
  void workersLeaveRoomForProducersAndBothForOperators() {
    assertThat(crowd(WORK)).hasSize(60);
    assertThat(crowd(ENQUEUE)).hasSize(15);
    assertThat(crowd(STATS)).hasSize(5);
    assertThat(evicted).isZero();
  }

  @Test
  void producersLeaveRoomForWorkersAndTheirSeatsComeBack() {
    List<Seats.Seat> producers = crowd(ENQUEUE);
    assertThat(crowd(WORK)).hasSize(5);
    producers.forEach(Seats.Seat::leave);
    assertThat(crowd(WORK)).hasSize(55);
  }

  @Test
  void thoseThatSayNothingMakeWayAfterSomeSeconds() throws TransportException {
    for (int i = 0; i < 80; i++) {
      seats.take(_ -> evicted++);
    }
    assertThat(crowd(ENQUEUE)).isEmpty();
    nowMillis += 5_000;
    assertThat(crowd(ENQUEUE)).hasSize(70);
  }

  @Test
  void thoseThatOnlyFollowTheMapMakeWayOnceTheyHaveHadTimeToAsk() {
    List<Seats.Seat> watchers = crowd(MAP);
    assertThatThrownBy(() -> seats.take(_ -> {})).hasMessageContaining("limit of 80");
    nowMillis += 250;
    assertThat(crowd(ENQUEUE)).hasSize(70);
    assertThat(evicted).isBetween(70, 71);
    watchers.forEach(Seats.Seat::leave);
    assertThat(seats.taken()).isEqualTo(70);
  }
}
