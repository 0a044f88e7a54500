package io.tidewater.gateway.cluster;

import io.tidewater.gateway.http.Request;

/** A caller whose request does no harm if it is late. */
public record UntilHangUp(Request request) implements RequestCaller {
  @Override
  public boolean waits() {
    return !request.isAbandoned();
  }
}
