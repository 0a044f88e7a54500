package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.JobRequest;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.transport.Addresses;
import io.tidewater.transport.Handshake;
import io.tidewater.transport.Transport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One node with the least memory it takes, and clients that ask for several times as much. */
@Timeout(240)
class OverloadTest {
  private static final int CONNECTIONS_MAX = 300;
  private static final byte[] LARGEST = new byte[Limits.PAYLOAD_BYTES_MAX];

  static {
    // The client would compress zeros to nothing.
    new Random(1).nextBytes(LARGEST);
  }

  @TempDir Path folder;
  private final Transport transport = new Transport(2);
  private LocalCluster cluster;
  private Tidewater client;

  @BeforeEach
  void start() throws Exception {
    cluster =
        LocalCluster.start(
            new LocalCluster.Settings(folder)
                .nodes(1)
                .memoryBytes(384 << 20)
                .dispatchBytes(8 << 20)
                .quotaBytes(2L << 30)
                .serverFlags(List.of("--max-connections", Integer.toString(CONNECTIONS_MAX))));
    client = Tidewater.builder(cluster.addresses()).connect();
    client.enqueue(JobRequest.of("t", LARGEST).id("large"));
  }

  @AfterEach
  void stop() throws IOException {
    transport.close();
    client.close();
    cluster.close();
    assertThat(cluster.logOf(1))
        .content()
        .doesNotContain("OutOfMemory", "OutOfDirectMemory", "ERROR");
  }

  private Probe probe() {
    return new Probe(transport, cluster.addresses().getFirst());
  }

  private int shardOf(String id) {
    return Objects.requireNonNull(client.admin().topology().shardOf(JobKey.hashOf(id))).id();
  }

  @Test
  void aBurstOfThreeTimesTheHeapWaitsAndIsSaved() throws Exception {
    List<Probe> producers = Stream.generate(this::probe).limit(250).toList();
    int jobs = 0;
    for (Probe producer : producers) {
      for (int request = 1; request <= 2; request++) {
        NewJob job = new NewJob("job" + jobs++, "default", "t", 0, 0, Map.of(), LARGEST);
        producer.connection.send(
            new ShardRequest.Enqueue(
                request, shardOf(job.id()), jobs, 1, new long[] {1}, List.of(job)));
      }
    }
    for (Probe producer : producers) {
      for (int request = 1; request <= 2; request++) {
        assertThat(producer.next())
            .isInstanceOfSatisfying(
                ShardReply.Enqueued.class,
                reply -> assertThat(reply.results()).containsExactly(EnqueueResult.SAVED));
      }
    }
    assertThat(client.admin().stats(false).unfinished()).isEqualTo(jobs + 1);
  }

  @Test
  void aClientThatAsksForGigabytesAndReadsNothingIsDroppedAlone() throws Exception {
    Probe deaf = probe();
    deaf.opened.join().setReading(false);
    int shard = shardOf("large");
    for (int request = 1; request <= 5_000; request++) {
      deaf.connection.send(new ShardRequest.Lookup(request, shard, List.of(), "large", true));
    }
    do {
      assertThat(client.admin().lookUp("large")).isPresent();
      Thread.sleep(200);
      // Only a write tells a socket that is not being read of its end.
      deaf.connection.send(new WorkerRequest.EndPoll(0));
    } while (!deaf.ended.isDone());
    assertThat(deaf.heard).hasSizeLessThan(100);
  }

  @Test
  void connectionsPastTheLimitAreRefusedAndTheOthersGoOn() {
    List<Probe> crowd = Stream.generate(this::probe).limit(CONNECTIONS_MAX + 50).toList();
    crowd.forEach(probe -> CompletableFuture.anyOf(probe.opened, probe.ended).join());
    assertThat(crowd)
        .filteredOn(probe -> !probe.opened.isDone())
        .hasSizeGreaterThanOrEqualTo(50)
        .allSatisfy(probe ->
            assertThat(probe.ended.join()).hasMessageContaining("limit of " + CONNECTIONS_MAX));
    assertThat(client.enqueue(JobRequest.of("t", "").id("large")).isSaved()).isTrue();
  }

  @Test
  void sendersThatStallInsideLargeFramesHoldBoundedMemory() throws Exception {
    InetSocketAddress node = Addresses.parse(cluster.addresses().getFirst());
    byte[] hello = Codec.of(Handshake.class).encode(Handshake.Hello.ofClient(0, 0, ""));
    byte[] body = ByteBuffer.allocate(1 + hello.length).put((byte) 1).put(hello).array();
    CRC32C checksum = new CRC32C();
    checksum.update(body);
    List<SocketChannel> stalled = new ArrayList<>();
    try {
      for (int i = 0; i < 200; i++) {
        var socket =
            SocketChannel.open(new InetSocketAddress(node.getHostString(), node.getPort()));
        stalled.add(socket);
        socket.write(header(body.length, (int) checksum.getValue(), body.length).put(body).flip());
        socket.read(ByteBuffer.allocate(100));
        socket.configureBlocking(false);
        socket.write(header(3 << 20, 0, 1 << 20).rewind());
      }
      assertThat(client.enqueue("t", "small").isSaved()).isTrue();
      assertThat(client.admin().lookUp("large")).isPresent();
      assertThat(client.enqueue("t", LARGEST).isSaved()).isTrue();
    } finally {
      for (var socket : stalled) {
        socket.close();
      }
    }
  }

  private static ByteBuffer header(int length, int checksum, int room) {
    return ByteBuffer.allocate(10 + room)
        .put((byte) 0xD7)
        .put((byte) 1)
        .putInt(length)
        .putInt(checksum);
  }
}
