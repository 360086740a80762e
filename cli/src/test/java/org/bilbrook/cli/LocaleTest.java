package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocaleTest {
  @ParameterizedTest
  @CsvSource({"ar, EG", "de, DE"})
  void everyProcessFormatsNumbersIndependentlyOfHostLocale(
      String language, String country, @TempDir Path directory) throws Exception {
    Path program =
        Files.writeString(
            directory.resolve("Main.java"),
            "void main() { System.out.print(\"%04d %.1f\".formatted(12, 0.5)); }");

    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../server/src/main/resources/jvm/common.options",
                "-Duser.language=" + language,
                "-Duser.country=" + country,
                program.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();

    byte[] output = process.getInputStream().readAllBytes();
    assertEquals("0012 0.5", new String(output, StandardCharsets.UTF_8));
  }
}
