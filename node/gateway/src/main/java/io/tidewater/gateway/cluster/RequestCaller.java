package io.tidewater.gateway.cluster;

import io.tidewater.client.core.Caller;
import io.tidewater.gateway.http.Request;
import io.tidewater.protocol.access.FinishedOperation;
import java.util.function.Consumer;

/** The sender of an HTTP request, which writes its own audit line. */
public interface RequestCaller extends Caller {
  Request request();

  @Override
  default boolean waits() {
    return request().isAwaited();
  }

  @Override
  default Consumer<FinishedOperation> auditor() {
    return request().auditor();
  }
}
