package org.bilbrook.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;

/** Loads the log and its tests again, with a {@link ModelBug} compiled into the real sources. */
final class MutatedLog extends ClassLoader {
  private static final Path SOURCES = Path.of("src/main/java/org/bilbrook/log");

  private final Path directory;

  /** Fails if an edit no longer matches the source. {@code directory} must be empty. */
  MutatedLog(ModelBug bug, Path directory) throws IOException {
    super(MutatedLog.class.getClassLoader());
    this.directory = directory;
    Map<String, String> sourcesByPath = new LinkedHashMap<>();
    for (ModelBug.Edit edit : bug.edits) {
      String source =
          sourcesByPath.getOrDefault(
              edit.path(), Files.readString(SOURCES.resolve(edit.path() + ".java")));
      int index = source.indexOf(edit.original());
      assertTrue(index >= 0 && index == source.lastIndexOf(edit.original()), edit.toString());
      sourcesByPath.put(edit.path(), source.replace(edit.original(), edit.replacement()));
    }
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "-proc:none",
                "-d",
                directory.toString(),
                "-cp",
                System.getProperty("java.class.path")));
    for (var entry : sourcesByPath.entrySet()) {
      Path file = directory.resolve(Path.of(entry.getKey() + ".java").getFileName());
      arguments.add(Files.writeString(file, entry.getValue()).toString());
    }
    assertEquals(
        0,
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, null, arguments.toArray(String[]::new)));
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolves) throws ClassNotFoundException {
    if (!name.startsWith("org.bilbrook.log.")) {
      return super.loadClass(name, resolves);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    String path = name.replace('.', '/') + ".class";
    Path mutated = directory.resolve(path);
    try (InputStream input =
        Files.exists(mutated)
            ? Files.newInputStream(mutated)
            : getParent().getResourceAsStream(path)) {
      if (input == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] content = input.readAllBytes();
      return defineClass(name, content, 0, content.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}
