package io.tidewater.log.store.entry;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.TypeName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TypeTableTest {
  private static final class Named extends TypeTable.Row {
    Named(TypeName name) {
      super(name);
    }
  }

  /** Among these, swapped names share a hash, and "a" with "bc" has the bytes of "ab" with "c". */
  private static final List<String> NAMES = List.of("a", "ab", "bc", "c", "é", "日本");

  @Test
  void eachNameHasItsOwnRowUntilThatIsRemoved() {
    Random random = new Random(1);
    TypeTable<Named> table = new TypeTable<>(Named::new);
    Map<TypeName, Named> expected = new LinkedHashMap<>();
    for (int step = 0; step < 2_000; step++) {
      TypeName name = new TypeName(NAMES.get(random.nextInt(6)), NAMES.get(random.nextInt(6)));
      if (random.nextInt(4) == 0) {
        table.removeIf(row -> row.name().equals(name));
        expected.remove(name);
      } else {
        Named row = table.rowOf(name);
        assertThat(row.name()).isEqualTo(name);
        assertThat(row).isSameAs(expected.computeIfAbsent(name, _ -> row));
      }
      List<Named> rows = new ArrayList<>();
      table.forEach(rows::add);
      assertThat(rows).containsExactlyElementsOf(expected.values());
    }
  }
}
