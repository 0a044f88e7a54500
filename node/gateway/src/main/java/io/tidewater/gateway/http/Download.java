package io.tidewater.gateway.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** A reply's body of any size. Each write blocks until the socket has taken it. */
final class Download extends OutputStream {
  private static final int PIECE_BYTES_MAX = 256 << 10;

  private final Function<HttpObject, CompletableFuture<?>> socket;

  Download(Function<HttpObject, CompletableFuture<?>> socket) {
    this.socket = socket;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int count) throws IOException {
    for (int done = 0; done < count; done += PIECE_BYTES_MAX) {
      int length = Math.min(PIECE_BYTES_MAX, count - done);
      send(new DefaultHttpContent(Unpooled.wrappedBuffer(bytes, offset + done, length)));
    }
  }

  /** Tells the caller that the body is whole. */
  void finish() throws IOException {
    send(LastHttpContent.EMPTY_LAST_CONTENT);
  }

  private void send(HttpObject piece) throws IOException {
    try {
      socket.apply(piece).join();
    } catch (CompletionException e) {
      throw new IOException("the caller has hung up, or has stopped reading", e.getCause());
    }
  }
}
