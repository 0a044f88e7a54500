package io.tidewater.server.net;

import io.tidewater.control.AddressBook;
import io.tidewater.control.CannotServeException;
import io.tidewater.protocol.message.Message;
import io.tidewater.transport.Connection;
import io.tidewater.transport.Receiver;
import io.tidewater.transport.TransportException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Stops a clone that advertises the address of the node that it was copied from. Peers would take
 * it for a restart, and stop the only one of the two that they can reach.
 */
public final class OwnAddress {
  /** A frozen process may be replaced, and not every machine can reach its own address. */
  private static final long PATIENCE_MILLIS = 3_000;

  private OwnAddress() {}

  /** Blocking. This process must not be listening yet, or it would answer itself. */
  public static void checkVacant(AddressBook book, Peers peers) {
    var isTaken = new CompletableFuture<Boolean>();
    var receiver =
        new Receiver() {
          @Override
          public void opened(Connection connection) {
            isTaken.complete(true);
          }

          @Override
          public void received(Connection connection, List<Message> messages, int bytes) {}

          @Override
          public void closed(Connection connection, TransportException cause) {
            isTaken.complete(false);
          }
        };
    Connection call =
        peers.connect(book.self(), book.ownAddress(), Message.Traffic.URGENT, receiver);
    try {
      if (isTaken.completeOnTimeout(false, PATIENCE_MILLIS, TimeUnit.MILLISECONDS).join()) {
        throw new CannotServeException(AddressBook.idInUse(book.self(), book.ownAddress()));
      }
    } finally {
      call.close();
    }
  }
}
