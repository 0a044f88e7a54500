package io.tidewater.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.node.Side;
import io.tidewater.server.runtime.Loops;
import io.tidewater.server.runtime.Strand;
import io.tidewater.transport.Line;
import io.tidewater.transport.SpareTurn;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientLinkTest {
  private static final long BEAT_NANOS = 1_000_000;
  private static final LeaseToken LEASE =
      new LeaseToken(new JobKey(1, 1), 1, 1, 1, 0, null, null, null);

  private final List<String> calls = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"true, send", ", sendLater"})
  void aBusyNodeHoldsBackOnlyConfirmationsThatNoJobWaitsFor(
      @Nullable Boolean precedesStart, String expected) {
    try (Loops loops = new Loops(1)) {
      Side side = recording(Side.class);
      var desk =
          new Desk(
              new Strand(loops.dispatch(), () -> side),
              () -> BEAT_NANOS,
              () -> fail("no enqueue comes"),
              0,
              _ -> {});
      var budget = new ByteBudget(1);
      var link =
          new ClientLink(
              desk,
              budget,
              recording(Line.class),
              new ReadGate(_ -> {}, 1, budget, budget, new SpareTurn(), ""),
              null);
      link.receive(
          new WorkerRequest.Subscribe(1, "q", List.of(), 1, 0, List.of(), null, null, null, null),
          0);
      link.receive(
          new WorkerRequest.Report(
              2, List.of(new Outcome(LEASE, Outcome.Action.EXTEND, "", 1_000, precedesStart))),
          0);
      calls.clear();

      link.send(new WorkerReply.Settled(2, List.of(Outcome.Status.OK)));

      assertThat(calls).containsExactly(expected);
    }
  }

  @Test
  void slowReadersOfManyTokensKeepNoOtherFromALargeReply() {
    try (Loops loops = new Loops(1)) {
      Side side = recording(Side.class);
      var desk =
          new Desk(
              new Strand(loops.dispatch(), () -> side), () -> 0, () -> fail("none"), 8, _ -> {});
      for (int token = 0; token < 200; token++) {
        askForStats(desk, "slow" + token, 1);
      }
      IntStream.range(0, 1_500).forEach(_ -> desk.tick());
      for (int token = 0; token < 200; token++) {
        askForStats(desk, "slow" + token, 1);
      }
      IntStream.range(0, 200).forEach(_ -> desk.tick());
      calls.clear();

      askForStats(desk, "prompt", 0);
      IntStream.range(0, 3).forEach(_ -> desk.tick());

      assertThat(calls).containsExactly("receive");
    }
  }

  /** Its socket takes a byte at each look. Once it is closed, its reply is gone. */
  private void askForStats(Desk desk, String token, long unsentMegabytes) {
    var unsent = new AtomicLong(unsentMegabytes << 20);
    List<ClientLink> made = new ArrayList<>();
    InvocationHandler socket =
        (_, method, _) -> {
          if (method.getName().equals("close") && unsent.getAndSet(0) > 0) {
            made.getFirst().largeReplyGone();
          }
          return method.getName().equals("unsentBytes")
              ? (Object) unsent.updateAndGet(bytes -> Math.max(0, bytes - 1))
              : null;
        };
    var line =
        (Line)
            Proxy.newProxyInstance(
                Line.class.getClassLoader(), new Class<?>[] {Line.class}, socket);
    var budget = new ByteBudget(1);
    var gate = new ReadGate(_ -> {}, 1, budget, budget, new SpareTurn(), token);
    made.add(new ClientLink(desk, budget, line, gate, null));
    made.getFirst().receive(new ControlRequest.GetStats(1, false, true), 0);
  }

  private <T> T recording(Class<T> type) {
    InvocationHandler record =
        (_, method, _) -> {
          calls.add(method.getName());
          return 0L;
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, record));
  }
}
