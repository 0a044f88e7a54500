package io.tidewater.bench.load;

/** Which of a workload's producers and workers one process runs. Indexes start at 0. */
public record Part(int machine, int machines, int process, int processes) {
  public static final Part WHOLE = new Part(0, 1, 0, 1);

  public boolean isOnMachine(int client) {
    return client % machines == machine;
  }

  public boolean owns(int client) {
    return isOnMachine(client) && client / machines % processes == process;
  }
}
