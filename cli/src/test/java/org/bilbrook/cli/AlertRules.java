package org.bilbrook.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** The names that occur in the shipped Prometheus rules. */
final class AlertRules {
  static final Path FILE = Path.of("../packaging/alerts.yml");

  private AlertRules() {}

  static List<String> readAlertNames() throws IOException {
    return findNames("- alert: (\\w+)");
  }

  static List<String> readSelectors() throws IOException {
    return findNames("\\b((?:bilbrook_\\w+|up(?=\\{))(?:\\{[^}]*})?)");
  }

  private static List<String> findNames(String pattern) throws IOException {
    return Pattern.compile(pattern)
        .matcher(Files.readString(FILE))
        .results()
        .map(match -> match.group(1))
        .distinct()
        .toList();
  }
}
