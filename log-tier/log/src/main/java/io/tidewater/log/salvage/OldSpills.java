package io.tidewater.log.salvage;

import io.tidewater.log.store.index.SpillNames;
import io.tidewater.platform.SetAside;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The spill files and kept segments of a set-aside folder. Blocking. */
record OldSpills(SetAside aside) {
  /** A shard's spill files, oldest first. */
  List<String> filesOf(int shard) throws IOException {
    return starting(shard + "-");
  }

  /** Oldest first. All shards share them. */
  List<String> keptSegments() throws IOException {
    return starting(SpillNames.KEPT_PREFIX);
  }

  /** Those that have spill files. */
  Set<Integer> shards() throws IOException {
    Set<Integer> shards = new TreeSet<>();
    for (String name : aside.disk().list(folder())) {
      if (name.matches("[0-9]{1,9}-[0-9]+")) {
        shards.add(Integer.parseInt(name, 0, name.indexOf('-'), 10));
      }
    }
    return shards;
  }

  boolean isEmpty() throws IOException {
    return aside.disk().list(folder()).isEmpty();
  }

  /** Durably, as their room is used again at once. */
  void delete(List<String> files) throws IOException {
    for (String name : files) {
      aside.disk().delete(name);
    }
    if (!files.isEmpty()) {
      aside.disk().syncFolder(folder());
    }
  }

  String folder() {
    return aside.folder() + "/" + SpillNames.FOLDER;
  }

  private List<String> starting(String prefix) throws IOException {
    return aside.disk().list(folder()).stream()
        .filter(name -> name.startsWith(prefix))
        .sorted(Comparator.comparingInt(String::length))
        .map(name -> folder() + "/" + name)
        .toList();
  }
}
