package io.tidewater.transport;

import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.util.Objects;
import javax.net.ssl.SSLHandshakeException;

/** Why a connection ended. */
public final class TransportException extends IOException {
  /** Constants travel in {@link Handshake.Denied}, so they are only ever added at the end. */
  public enum Kind {
    /** This side closed it. */
    CLOSED,
    /** It could not be made, or it broke. */
    BROKEN,
    SILENT,
    NOT_TIDEWATER,
    VERSION,
    WRONG_CLUSTER,
    WRONG_NODE,
    UNAUTHORIZED,
    TLS,
    MALFORMED,
    TOO_LARGE,
    /** The node cannot take the connection now. */
    BUSY
  }

  private final Kind kind;

  public TransportException(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }

  /** Whether somebody has to change a setting before dialling again can work. */
  public boolean isMisconfiguration() {
    return switch (kind) {
      case NOT_TIDEWATER, VERSION, WRONG_CLUSTER, UNAUTHORIZED, TLS -> true;
      default -> false;
    };
  }

  static TransportException of(Throwable thrown) {
    Throwable cause =
        thrown instanceof DecoderException && thrown.getCause() != null
            ? thrown.getCause()
            : thrown;
    if (cause instanceof TransportException known) {
      return known;
    }
    if (cause instanceof NotSslRecordException) {
      // Its own message is a dump of the bytes, which may hold a token.
      return new TransportException(Kind.TLS, "this side uses TLS and the other does not");
    }
    if (cause instanceof SSLHandshakeException
        && !(cause instanceof SslHandshakeTimeoutException)) {
      return new TransportException(Kind.TLS, "TLS handshake failed: " + cause.getMessage());
    }
    return new TransportException(
        cause instanceof MalformedException ? Kind.MALFORMED : Kind.BROKEN,
        Objects.requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName()));
  }
}
