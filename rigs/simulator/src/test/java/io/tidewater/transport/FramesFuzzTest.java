package io.tidewater.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidewater.protocol.wire.MalformedException;
import io.tidewater.simulator.fuzz.Allocation;
import io.tidewater.simulator.fuzz.Corpus;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class FramesFuzzTest {
  private static final int FRAME_BYTES_MAX = 1 << 10;

  static Stream<byte[]> frames() throws IOException {
    return Corpus.named("frames");
  }

  @MethodSource("frames")
  @FuzzTest(maxDuration = "1m")
  void anyBytesAreFramesOrARefusal(byte[] input) {
    Allocation.isBounded(input, () -> readFrames(Unpooled.wrappedBuffer(input)));
    ByteBuf framed = Unpooled.buffer();
    int start = Frames.begin(framed, Frames.HANDSHAKE);
    Frames.end(framed.writeBytes(input), start);
    Allocation.isBounded(input, () -> readFrames(framed.duplicate()));
  }

  private static void readFrames(ByteBuf in) {
    try {
      while (in.isReadable()) {
        ByteBuf body = Frames.next(in, FRAME_BYTES_MAX);
        if (body == null) {
          assertThat(Frames.pendingBytes(in)).isBetween(0, Frames.HEADER_BYTES + FRAME_BYTES_MAX);
          return;
        }
        if (body.readByte() == Frames.HANDSHAKE) {
          Frames.HANDSHAKES.read(body);
        }
      }
    } catch (TransportException | MalformedException refusal) {
      assertThat(refusal).hasMessageMatching("(?s).+");
    }
  }
}
