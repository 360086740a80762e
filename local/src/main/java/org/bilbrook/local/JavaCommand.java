package org.bilbrook.local;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.bilbrook.transport.Processors;

/** Builds the command line of a node's JVM from this JVM and the option files of the launcher. */
public final class JavaCommand {
  /** bin/bilbrook applies the same limit to the load generator. */
  private static final int MIN_UNSHARED_CORE_COUNT = 6;

  private static final Pattern TOOL_JAR = Pattern.compile("bilbrook-(tools|checker)-[^/]*\\.jar$");

  private JavaCommand() {}

  /** Returns whether the JVMs of a local cluster need shared-host.options on this host. */
  public static boolean isHostShared() {
    return Processors.getCount() < MIN_UNSHARED_CORE_COUNT;
  }

  /** Returns the command up to the main class; the option files are copied to {@code directory}. */
  public static List<String> createNodeCommand(Path directory, Class<?> mainClass)
      throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    List<String> names = new ArrayList<>(List.of("common.options", "node.options"));
    if (isHostShared()) {
      names.add("shared-host.options");
      names.add("shared-host-node.options");
    }
    for (String name : names) {
      command.add("@" + copyResource(name, directory));
    }
    String extraOptions = System.getenv().getOrDefault("BILBROOK_NODE_JAVA_OPTIONS", "").strip();
    if (!extraOptions.isEmpty()) {
      command.addAll(List.of(extraOptions.split("\\s+")));
    }
    String classPath = selectClassPath(System.getProperty("java.class.path"), mainClass.getName());
    command.addAll(List.of("-cp", classPath, mainClass.getName()));
    return command;
  }

  /** Removes the test tools from {@code classPath}, unless the main class is one of them. */
  static String selectClassPath(String classPath, String mainClassName) {
    if (mainClassName.startsWith("org.bilbrook.tools.")) {
      return classPath;
    }
    return Arrays.stream(classPath.split(File.pathSeparator))
        .filter(entry -> !TOOL_JAR.matcher(entry).find())
        .collect(Collectors.joining(File.pathSeparator));
  }

  /** Replaces the file atomically, because another process may be starting a node from it. */
  private static Path copyResource(String name, Path directory) throws IOException {
    Path file = Files.createDirectories(directory.resolve("jvm")).resolve(name);
    Path temporaryFile = file.resolveSibling(name + "." + UUID.randomUUID());
    try (InputStream content = JavaCommand.class.getResourceAsStream("/jvm/" + name)) {
      Files.copy(Objects.requireNonNull(content), temporaryFile);
    }
    return Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
