package io.tidewater.log.salvage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.platform.SetAside;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import io.tidewater.world.Program;
import io.tidewater.world.World;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OldFilesTest {
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void whatAShardHasLetGoDoesNotReturnAfterAPowerCut(long seed) throws IOException {
    Host<Program> host = new World(seed).addHost(1, _ -> new Program() {});
    host.start();
    Drive drive = host.drive();
    for (int file = 0; file < 20; file++) {
      drive.open("damaged/1/spill/1-" + file).close();
    }
    drive.open("damaged/1/spill/2-1").close();
    drive.syncAll();

    new OldFiles(new SetAside(drive, "damaged/1")).letGo(1);
    host.powerLoss();

    assertThat(drive.list("damaged/1/spill")).containsExactly("2-1");
  }
}
