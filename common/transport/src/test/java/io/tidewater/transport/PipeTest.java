package io.tidewater.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Routing;
import io.tidewater.transport.TransportException.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PipeTest {
  private final EmbeddedChannel thread = new EmbeddedChannel();
  private final Events client = new Events();
  private final Events node = new Events();
  private final List<Line> lines = new ArrayList<>();

  @Test
  void aNodeThatStopsReadingGetsEverythingLaterAndInOrderAndBeatsMeanwhile() {
    Pipe pipe = dial("right");
    pipe.send(new Routing.Proxy(1));
    thread.runPendingTasks();
    lines.get(0).setReading(false);
    pipe.send(new Routing.Proxy(2));
    pipe.send(new Routing.Proxy(3));
    passSeconds(3);
    assertThat(node.heard).containsExactly("opened", new Routing.Proxy(1));
    assertThat(client.beats).isEqualTo(3);

    lines.get(0).setReading(true);
    thread.runPendingTasks();
    assertThat(node.heard).endsWith(new Routing.Proxy(2), new Routing.Proxy(3));
    passSeconds(3);
    assertThat(client.beats).as("an idle pipe has no timer").isEqualTo(4);
  }

  @Test
  void aDeniedClientIsToldWhyAndNothingOfItsGetsThrough() {
    dial("wrong").send(new Routing.Proxy(1));
    thread.runPendingTasks();

    assertThat(client.heard).containsExactly(Kind.UNAUTHORIZED);
    assertThat(node.heard).isEmpty();
  }

  @Test
  void bothEndsHearOfTheEndOnceAndALateReplyIsStillLetGo() {
    Pipe pipe = dial("right");
    thread.runPendingTasks();
    List<String> gone = new ArrayList<>();
    lines.get(0).send(new Routing.Proxy(1));
    lines.get(0).close();
    lines.get(0).send(new Routing.Proxy(2), () -> gone.add("late"));
    pipe.close();
    thread.runPendingTasks();

    assertThat(client.heard).containsExactly("opened", new Routing.Proxy(1), Kind.BROKEN);
    assertThat(node.heard).containsExactly("opened", Kind.BROKEN);
    assertThat(gone).containsExactly("late");
  }

  private void passSeconds(int seconds) {
    for (int i = 0; i < seconds; i++) {
      thread.advanceTimeBy(1, TimeUnit.SECONDS);
      thread.runPendingTasks();
    }
  }

  private Pipe dial(String token) {
    thread.freezeTime();
    Pipe.Host host =
        new Pipe.Host() {
          @Override
          public boolean isMeant(String address, Handshake.Hello hello) {
            return true;
          }

          @Override
          public Pipe.End admit(Line line, Handshake.Hello hello) throws TransportException {
            if (!hello.token().equals("right")) {
              throw new TransportException(Kind.UNAUTHORIZED, "the token is not valid");
            }
            lines.add(line);
            return node;
          }
        };
    return new Pipe(thread.eventLoop(), host, Handshake.Hello.ofClient(0, 0, token), client);
  }

  private static final class Events implements Pipe.End {
    final List<Object> heard = new ArrayList<>();
    int beats;

    @Override
    public void opened() {
      heard.add("opened");
    }

    @Override
    public void received(List<Message> messages) {
      heard.addAll(messages);
    }

    @Override
    public void beat() {
      beats++;
    }

    @Override
    public void closed(TransportException cause) {
      heard.add(cause.kind());
    }
  }
}
