package io.tidewater.bench.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.tidewater.bench.log.Records.Answer;
import java.nio.ByteBuffer;

/** How a job is put into a request, and what a reply of 200 says of it. */
interface Dialect {
  void write(WebJob job, String host, ByteBuf out);

  Answer answerOf(String reply);

  /** A JSON text whose last string holds the payload. */
  @SuppressWarnings("ByteBufferBackingArray") // The buffer is made here, from the array's start.
  static ByteBuffer body(String before, byte[] payload, String after) {
    ByteBuffer body = ByteBuffer.allocate(before.length() + 2 * payload.length + after.length());
    byte[] bytes = body.put(before.getBytes(ISO_8859_1)).array();
    int at = body.position();
    for (byte each : payload) {
      bytes[at] = '\\';
      at += each == '"' || each == '\\' ? 1 : 0;
      bytes[at++] = each;
    }
    return body.position(at).put(after.getBytes(ISO_8859_1)).flip();
  }

  /** The head's lines end in CRLF, and lack the length. */
  static void request(String head, ByteBuffer body, ByteBuf out) {
    out.writeBytes(
        (head + "Content-Length: " + body.remaining() + "\r\n\r\n").getBytes(ISO_8859_1));
    out.writeBytes(body);
  }
}
