package io.tidewater.server.node.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Senders in front of a log that works at a fixed rate, and then takes a fixed time to commit. */
class EnqueueTurnsTest {
  private static final long MILLI = 1_000_000;
  private static final long BYTES_A_MILLI = 200_000;

  private record Answer(long atNanos, Runnable give) {}

  private final ManualClock clock = new ManualClock();
  private long now;
  private long logFreeAt;
  private long lastId;
  private long commitNanos;
  private final EnqueueTurns turns = new EnqueueTurns(clock, new Governor(clock));
  private final ArrayDeque<Answer> answers = new ArrayDeque<>();

  private final class Client {
    final long requestBytes;
    final EnqueueTurns.Sender sender = turns.new Sender();
    final ArrayDeque<Long> sentAt = new ArrayDeque<>();
    final ArrayDeque<EnqueueTurns.Ticket> tickets = new ArrayDeque<>();
    long savedBytes;
    long slowestNanos;

    Client(long requestBytes) {
      this.requestBytes = requestBytes;
    }

    void send() {
      sentAt.add(now);
      var request = new ShardRequest.Enqueue(++lastId, 1, 1, 1, new long[0], List.of());
      tickets.add(sender.ticketFor(request, requestBytes, this::start));
      tickets.getLast().queue();
    }

    void start(ShardRequest.Enqueue request) {
      logFreeAt = Math.max(logFreeAt, now) + requestBytes * MILLI / BYTES_A_MILLI;
      answers.add(
          new Answer(
              logFreeAt + commitNanos,
              () -> {
                tickets
                    .remove()
                    .end(
                        new ShardReply.Enqueued(request.requestId(), List.of(EnqueueResult.SAVED)));
                savedBytes += requestBytes;
                slowestNanos = Math.max(slowestNanos, now - sentAt.remove());
              }));
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "20, 3", "1, 60"})
  void floodsShareTheLogAndKeepItBusyAndDelayOthersLittle(int floodCount, long commitMillis) {
    commitNanos = commitMillis * MILLI;
    Client quiet = new Client(3_000);
    List<Client> floods = new ArrayList<>();
    for (int i = 0; i < floodCount; i++) {
      floods.add(new Client(i % 2 == 0 ? 256 << 10 : 32 << 10));
    }

    for (; now < 60_000 * MILLI; now += MILLI / 10) {
      clock.nanos = now;
      while (!answers.isEmpty() && answers.element().atNanos() <= now) {
        answers.remove().give().run();
      }
      for (Client flood : floods) {
        while (!flood.sender.isBackedUp()) {
          flood.send();
        }
      }
      if (now % (20 * MILLI) == 0) {
        quiet.send();
      }
      turns.serve();
    }

    assertThat(quiet.slowestNanos / MILLI).isLessThan(3 * commitMillis + 40);
    long fairBytes = 60_000 * BYTES_A_MILLI / floodCount;
    assertThat(floods)
        .allSatisfy(flood -> assertThat(flood.savedBytes).isGreaterThan(fairBytes * 8 / 10));
    assertThat(floods.stream().mapToLong(flood -> flood.savedBytes).sum())
        .isGreaterThan(60_000 * BYTES_A_MILLI * 9 / 10);
  }
}
