package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.transport.Addresses;
import java.io.DataInputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Speaks the bytes of docs/internals/formats-wire.md, with none of the project's own framing. */
class FrameFormatTest {
  private static final HexFormat HEX = HexFormat.of();

  @Test
  void aHelloOfThisVersionIsWelcomed(@TempDir Path data) throws Exception {
    assertThat(HEX.formatHex(answerTo("06", data)))
        .startsWith("01" + "04")
        .endsWith("02" + "0d0a0d0a");
  }

  @Test
  void aHelloOfVersionOneIsToldWhatToDo(@TempDir Path data) throws Exception {
    byte[] denial = answerTo("02", data);
    assertThat(HEX.formatHex(denial)).startsWith("01" + "06");
    assertThat(denial).asString(UTF_8).contains("version 3, not 1: upgrade the client");
  }

  private static byte[] answerTo(String version, Path data) throws Exception {
    byte[] hello = HEX.parseHex("01" + "02" + version + "0000000000" + "0d0a0d0a");
    ByteBuffer frame = ByteBuffer.allocate(10 + hello.length);
    frame.putShort((short) 0xD701).putInt(hello.length).putInt(checksum(hello)).put(hello);
    try (DatedNode node = DatedNode.start(data, Sample.WRITTEN_AT);
        Socket socket =
            new Socket(
                InetAddress.getByAddress(new byte[] {127, 0, 0, 1}),
                Addresses.parse(node.address()).getPort())) {
      socket.getOutputStream().write(frame.array());
      DataInputStream in = new DataInputStream(socket.getInputStream());
      assertThat(in.readUnsignedShort()).isEqualTo(0xD701);
      int length = in.readInt();
      int checksum = in.readInt();
      byte[] answer = in.readNBytes(length);
      assertThat(checksum).isEqualTo(checksum(answer));
      return answer;
    }
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
