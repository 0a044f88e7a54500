package io.tidewater.gateway;

import io.netty.handler.ssl.SslContext;
import io.tidewater.client.Tidewater;
import io.tidewater.gateway.http.HttpLimits;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.access.Tokens;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a node gives its gateway. The functions run on event loops, so none may block.
 *
 * @param threads how many event loops it has; its own, so that JSON never delays replication
 * @param tls a server's context, or null for plain HTTP
 * @param certificateExpiry in seconds since 1970, and infinite without TLS
 * @param tokens those in force now, or {@link Tokens#OPEN}
 * @param clients begins a client of the cluster; the gateway adds its token, threads and timeout
 * @param ready whether the node has caught up and is serving
 * @param cutOff whether the node reaches a majority of no shard
 * @param clock cluster time, in milliseconds since 1970
 * @param localStats this node's own statistics, with types
 */
public record GatewaySettings(
    InetSocketAddress address,
    int threads,
    HttpLimits limits,
    @Nullable SslContext tls,
    DoubleSupplier certificateExpiry,
    Supplier<Tokens> tokens,
    Supplier<Tidewater.Builder> clients,
    BooleanSupplier ready,
    BooleanSupplier cutOff,
    LongSupplier clock,
    Supplier<CompletableFuture<ClusterStats>> localStats) {}
