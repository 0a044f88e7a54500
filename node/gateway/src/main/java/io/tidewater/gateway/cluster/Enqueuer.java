package io.tidewater.gateway.cluster;

import io.tidewater.client.Receipt;
import io.tidewater.client.core.Caller;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Origin;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Takes a request's jobs to their shards. Its future may complete on any event loop. */
public interface Enqueuer {
  CompletableFuture<List<Receipt>> passOn(List<NewJob> jobs, List<Origin> origins, Caller caller);
}
