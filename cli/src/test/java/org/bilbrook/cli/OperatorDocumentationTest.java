package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.bilbrook.server.node.config.SettingsBinder;
import org.bilbrook.server.setup.SettingsTables;
import org.junit.jupiter.api.Test;

class OperatorDocumentationTest {
  @Test
  void configurationPageListsExactlyTheSettings() throws IOException {
    Set<String> expectedKeys = new TreeSet<>();
    for (Record defaults : SettingsTables.DEFAULTS) {
      for (String key : SettingsBinder.formatValues(defaults).keySet()) {
        expectedKeys.add(SettingsBinder.getTableName(defaults) + "." + key);
      }
    }
    Set<String> documentedKeys = new TreeSet<>();
    String table = "";
    for (String line : Files.readAllLines(Path.of("../docs/reference/configuration.md"))) {
      if (line.startsWith("## ")) {
        table = line.matches("## `\\[\\w+]`") ? line.replaceAll("\\W", "") : "";
      } else if (!table.isEmpty() && line.startsWith("| `")) {
        documentedKeys.add(table + "." + line.split("`", 3)[1]);
      }
    }
    assertEquals(expectedKeys, documentedKeys, "update docs/reference/configuration.md");
  }

  @Test
  void everyAlertHasRunbook() throws IOException {
    List<String> runbookNames =
        Files.readAllLines(Path.of("../docs/operations/monitoring.md")).stream()
            .filter(line -> line.startsWith("### Bilbrook"))
            .map(line -> line.substring("### ".length()))
            .toList();
    assertEquals(AlertRules.readAlertNames(), runbookNames);
  }
}
