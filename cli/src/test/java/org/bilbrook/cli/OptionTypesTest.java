package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;

/** {@link BilbrookCommand} disables picocli's converters for the types of {@code java.time}. */
class OptionTypesTest {
  @Test
  void everyTimeOptionHasConverter() {
    List<ArgSpec> timeOptions =
        Arrays.stream(BilbrookCommand.SUBCOMMANDS)
            .flatMap(it -> streamArguments(new CommandLine(it)))
            .filter(OptionTypesTest::hasTimeType)
            .toList();

    assertTrue(timeOptions.size() > 1, timeOptions::toString);
    assertEquals(
        List.of(),
        timeOptions.stream()
            .filter(it -> it.converters().length < it.auxiliaryTypes().length)
            .toList());
  }

  @Test
  void exampleEngineAcceptsGateClosure(@TempDir Path directory) {
    CommandResult result =
        CommandResult.runCommand(
            "example-engine",
            "--credentials=" + directory.resolve("absent.credentials"),
            "--close=Q48=2027-01-10T11:55:00Z");

    assertTrue(result.toString().contains("absent.credentials"), result::toString);
  }

  private static boolean hasTimeType(ArgSpec argument) {
    return Arrays.stream(argument.auxiliaryTypes())
        .anyMatch(type -> type.getPackageName().equals("java.time"));
  }

  private static Stream<ArgSpec> streamArguments(CommandLine command) {
    return Stream.concat(
        command.getCommandSpec().args().stream(),
        command.getSubcommands().values().stream().flatMap(OptionTypesTest::streamArguments));
  }
}
