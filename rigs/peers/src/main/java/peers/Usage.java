package peers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** CPU and RSS summed over the server processes, and bytes written to the data's block device. */
record Usage(long cpuMicros, long rssBytes, long diskBytes) {
  static String[] pids() throws IOException {
    return Files.readString(Driver.DATA.resolve("pids")).trim().split("\\s+");
  }

  static Usage read() throws Exception {
    long ticks = 0, pages = 0;
    for (String pid : pids()) {
      Path file = Path.of("/proc", pid, "stat");
      if (!Files.exists(file)) continue;
      String stat = Files.readString(file);
      String[] f = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
      for (int i = 11; i <= 14; i++) ticks += Long.parseLong(f[i]); // own and children's, user and system
      pages += Long.parseLong(f[21]);
    }
    String device = Driver.exec("stat", "-c", "%Hd:%Ld", Driver.DATA.toString()).trim();
    Path counters = Path.of("/sys/dev/block", device, "stat");
    // Data in memory has no device.
    long sectors = Files.exists(counters) ? Long.parseLong(Files.readString(counters).trim().split("\\s+")[6]) : 0;
    return new Usage(ticks * 10_000, pages * 4096, sectors * 512);
  }
}
