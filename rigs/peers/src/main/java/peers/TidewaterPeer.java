package peers;

import io.tidewater.client.Tidewater;
import io.tidewater.protocol.NewJob;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** One queue that holds every type; a producer and a worker per lane, each a client of its own. */
final class TidewaterPeer extends Peer {
  private static final String SERVERS = HOST + ":19390," + HOST + ":19392," + HOST + ":19394";
  private static final CompletableFuture<Boolean> DONE = CompletableFuture.completedFuture(true);
  private final String[] types = IntStream.range(0, TYPES).mapToObj(Peer::queue).toArray(String[]::new);
  private final Tidewater[] producers = new Tidewater[LANES];

  @Override
  void start() {
    for (int lane = 0; lane < LANES; lane++) {
      producers[lane] = Tidewater.connect(SERVERS);
      Tidewater.connect(SERVERS).worker().slots(Integer.getInteger("slots", 2000)).onAnyAsync(job -> {
        Driver.delivered(job.payload());
        return DONE;
      }).start().ready().join();
    }
  }

  @Override
  void send(int type, byte[] payload, Runnable saved) {
    var job = new NewJob("", Tidewater.DEFAULT_QUEUE, types[type], 0, 0, Map.of(), payload);
    producers[type % LANES].submit(job).thenAccept(receipt -> {
      if (receipt.isSaved()) saved.run();
      else Driver.error(new IllegalStateException(receipt.code() + ": " + receipt.message()));
    });
  }
}
