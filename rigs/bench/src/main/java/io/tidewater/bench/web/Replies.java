package io.tidewater.bench.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/** Reads a node's short replies. A general decoder would cost nearly as much as the node's work. */
final class Replies extends ByteToMessageDecoder {
  private static final String LENGTH = "\r\ncontent-length: ";

  record Reply(int status, String body) {}

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    String text = in.toString(ISO_8859_1);
    int bodyAt = text.indexOf("\r\n\r\n") + 4;
    if (bodyAt < 4) {
      return;
    }
    int lengthAt = text.indexOf(LENGTH) + LENGTH.length();
    int end = bodyAt + Integer.parseInt(text, lengthAt, text.indexOf('\r', lengthAt), 10);
    if (end <= text.length()) {
      in.skipBytes(end);
      out.add(new Reply(Integer.parseInt(text, 9, 12, 10), text.substring(bodyAt, end)));
    }
  }
}
