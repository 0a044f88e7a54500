package io.tidewater.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.MalformedException;
import io.tidewater.server.node.Node;
import io.tidewater.world.Drive;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** With {@code JAZZER_FUZZ=1} one target is fuzzed; otherwise each replays its saved inputs. */
class DecodersFuzzTest {
  private static final List<Codec<?>> CODECS =
      List.of(
          Node.codec(),
          Codec.of(Job.class),
          Codec.of(Changes.class),
          Codec.of(ClusterMap.class),
          Codec.of(LeaseToken.class));

  static Stream<byte[]> values() throws IOException {
    return Corpus.named("values");
  }

  @MethodSource("values")
  @FuzzTest(maxDuration = "2m")
  void anyBytesAreAValueOrMalformed(byte[] input) {

    CODECS.forEach(codec -> Allocation.isBounded(input, () -> roundTrip(codec, input)));
  }

  static Stream<byte[]> requests() throws IOException {
    return Corpus.named("requests");
  }

  @MethodSource("requests")
  @FuzzTest(maxDuration = "4m")
  void noRequestStopsANodeOrDisturbsAnotherClient(byte[] input) {
    List<Message> messages = decodeAll(Unpooled.wrappedBuffer(input));
    // An operator may well ask a node to leave.
    messages.removeIf(message -> message instanceof ControlRequest.SetDuty);
    if (messages.isEmpty()) {
      return;
    }
    LoneNode lone = LoneNode.filled();
    lone.host.start();
    assertThat(lone.becomesReady()).isTrue();
    lone.exchange(messages);
    assertThat(lone.enqueue(LoneNode.JOBS)).singleElement().isInstanceOf(ShardReply.Enqueued.class);
  }

  static Stream<byte[]> damage() throws IOException {
    return Corpus.named("damage");
  }

  /** Each eight bytes of input choose a file, a place in it and four bytes to write there. */
  @MethodSource("damage")
  @FuzzTest(maxDuration = "3m")
  void aDamagedFileIsRefusedOrNeverServed(byte[] input) throws IOException {
    LoneNode lone = LoneNode.filled();
    Drive drive = lone.host.drive();
    List<Map.Entry<String, Integer>> files = List.copyOf(drive.fileSizes().entrySet());
    for (ByteBuffer edits = ByteBuffer.wrap(input); edits.remaining() >= Long.BYTES; ) {
      Map.Entry<String, Integer> file = files.get(Math.floorMod(edits.getShort(), files.size()));
      int position = edits.getChar() % (file.getValue() + 1);
      drive.open(file.getKey()).write(position, ByteBuffer.allocate(4).putInt(0, edits.getInt()));
    }
    lone.host.mayStopOn(failure -> failure instanceof UncheckedIOException);
    lone.host.start();
    if (lone.host.isUp() && lone.becomesReady()) {
      var worker = new WorkerRequest.Subscribe(1, LoneNode.QUEUE, List.of(), 100, 0, List.of());
      for (Message message : lone.exchange(List.of(worker))) {
        for (Delivery delivery : ((WorkerReply.Deliveries) message).jobs()) {
          NewJob sent = LoneNode.job(Integer.parseInt(delivery.job().id()));
          assertThat(delivery.job().payload()).isEqualTo(sent.payload());
        }
      }
    }
  }

  private static <T> void roundTrip(Codec<T> codec, byte[] input) {
    T value;
    try {
      value = codec.decode(input);
    } catch (MalformedException refusal) {
      return;
    }
    byte[] encoded = codec.encode(value);
    assertThat(codec.encode(codec.decode(encoded))).isEqualTo(encoded);
  }

  private static List<Message> decodeAll(ByteBuf in) {
    List<Message> messages = new ArrayList<>();
    try {
      while (in.isReadable()) {
        messages.add(Node.codec().read(in));
      }
    } catch (MalformedException rest) {
      return messages;
    }
    return messages;
  }
}
