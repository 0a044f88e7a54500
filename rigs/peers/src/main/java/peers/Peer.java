package peers;

import java.util.List;
import java.util.stream.IntStream;

/** One queue product. Each job type is its own queue; type t belongs to lane t % lanes. */
abstract class Peer {
  static final String HOST = "127.0.0.1";
  static final int TYPES = Integer.getInteger("types", 12);
  static final int LANES = Integer.getInteger("lanes", 12);
  static final boolean MANY = TYPES >= 100;

  /** Creates the queues and starts consumers, which call Driver.delivered and then ack each job. */
  abstract void start() throws Exception;

  /** Sends without waiting and runs saved on the server's ack. One thread calls this per lane. */
  abstract void send(int type, byte[] payload, Runnable saved) throws Exception;

  static String queue(int type) {
    return "q" + type;
  }

  static List<String> queuesOf(int lane) {
    return IntStream.range(0, TYPES).filter(t -> t % LANES == lane).mapToObj(Peer::queue).toList();
  }

  interface Task {
    void run() throws Exception;
  }

  static Thread spawn(Task task) {
    return Thread.ofPlatform().daemon().start(() -> {
      try {
        task.run();
      } catch (Exception e) {
        Driver.error(e);
      }
    });
  }

  interface LaneTask {
    void run(int lane) throws Exception;
  }

  /** Runs the task for all lanes in parallel and waits for them. */
  static void eachLane(LaneTask task) throws InterruptedException {
    for (Thread t : IntStream.range(0, LANES).mapToObj(l -> spawn(() -> task.run(l))).toList()) t.join();
  }
}
