package io.tidewater.model.rules;

import io.tidewater.model.history.Exchange;

/** An answer that the manual does not allow. */
public final class Mismatch extends AssertionError {
  private final transient Exchange exchange;

  Mismatch(Exchange exchange, String why) {
    super(exchange.call() + "\n  got " + exchange.answer() + "\n  but " + why);
    this.exchange = exchange;
  }

  public Exchange exchange() {
    return exchange;
  }
}
