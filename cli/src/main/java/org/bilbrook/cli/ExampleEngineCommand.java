package org.bilbrook.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.bilbrook.cli.engine.ExampleEngine;
import org.bilbrook.client.Credentials;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** Runs the example matching engine. */
@Command(
    name = "example-engine",
    description =
        "Match orders such as 'Q48 BUY 10 4250', and publish books, trades and private fills.")
final class ExampleEngineCommand implements Callable<Integer> {
  @Option(
      names = "--credentials",
      required = true,
      paramLabel = "FILE",
      description = "Credentials of a firm with the publisher and participant roles.")
  private Path credentialsFile = Path.of("");

  @Option(
      names = "--close",
      paramLabel = "PRODUCT=TIME",
      converter = {ProductConverter.class, InstantConverter.class},
      description = "A gate closure, such as Q48=2027-01-10T11:55:00Z. Keep it across restarts.")
  private Map<String, Instant> closureTimes = new TreeMap<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    throw new IOException(ExampleEngine.runEngine(Credentials.load(credentialsFile), closureTimes));
  }

  /** picocli matches a map option's converters to its key and value by position. */
  static final class ProductConverter implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
      return text;
    }
  }

  static final class InstantConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      return Instant.EPOCH.plusNanos(new TimeRangeOptions.TimeConverter().convert(text));
    }
  }
}
