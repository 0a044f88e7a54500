package io.tidewater.gateway.cluster;

import io.tidewater.client.core.Caller;
import io.tidewater.gateway.http.Request;
import io.tidewater.protocol.access.FinishedOperation;
import java.util.function.Consumer;

/** A caller whose request does no harm if it is late. */
public record UntilHangUp(Request request) implements Caller {
  @Override
  public Consumer<FinishedOperation> auditor() {
    return request.auditor();
  }

  @Override
  public boolean waits() {
    return !request.isAbandoned();
  }
}
