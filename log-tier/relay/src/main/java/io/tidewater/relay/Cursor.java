package io.tidewater.relay;

import io.tidewater.log.store.entry.Position;

/** No waiting cold job of its kind lies before {@link #from}. */
final class Cursor {
  private Position from = Position.END;
  private Position rewoundTo = Position.END;

  Position from() {
    return from;
  }

  void rewind(Position to) {
    from = from.min(to);
    rewoundTo = rewoundTo.min(to);
  }

  Position beginRead() {
    rewoundTo = Position.END;
    return from;
  }

  /** A job may have come back behind the cursor while the read ran. */
  void endRead(Position next) {
    from = next.min(rewoundTo);
  }

  boolean isAtEnd() {
    return from.equals(Position.END);
  }
}
