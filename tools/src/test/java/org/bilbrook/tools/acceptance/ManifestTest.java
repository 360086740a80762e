package org.bilbrook.tools.acceptance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.bilbrook.checker.ExactChecks;
import org.bilbrook.checker.HostDelay;
import org.bilbrook.checker.RunDescription;
import org.bilbrook.checker.Stall;
import org.bilbrook.cli.CommandProcess;
import org.bilbrook.tools.command.ToolsMain;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManifestTest {
  @TempDir Path directory;

  @Test
  void keepsDescriptionAndFailsRecordWithClientFailure() throws Exception {
    Manifest manifest = createManifest(Manifest.FORMAT_VERSION, "gateway 0 failed");
    manifest.writeManifest(directory);

    assertEquals(manifest, Manifest.readManifest(directory));
    assertTrue(manifest.checkRecord(directory).hasFailed());
  }

  @Test
  void checkOfRecordWithoutOrdersExitsWith2() throws Exception {
    createManifest(Manifest.FORMAT_VERSION).writeManifest(directory);

    try (var check =
        new CommandProcess(ToolsMain.class, directory, "acceptance", "check", directory)) {
      check.assertExitStatus(2);
      assertTrue(check.readOutput().contains("Void run"), check.readOutput());
    }
  }

  @Test
  void rejectsOtherFormatVersion() throws IOException {
    createManifest(2).writeManifest(directory);

    IOException error = assertThrows(IOException.class, () -> Manifest.readManifest(directory));

    assertTrue(error.getMessage().contains("format version 2"), error.getMessage());
  }

  private static Manifest createManifest(int version, String... failures) {
    var run =
        new RunDescription(
            "test",
            0,
            0,
            1,
            List.of(RunDescription.Gateway.UNRECORDED),
            List.of(new RunDescription.Participant(true, List.of())),
            List.of(
                new RunDescription.Fault(
                    "kill_ingress", 1, 2, 1, RunDescription.Fault.Effect.INGRESS_RESTART)),
            new RunDescription.Settings(2, 5),
            RunDescription.UNKNOWN_OFFSET,
            0,
            new ExactChecks(true, Map.of(0, new RunDescription.Degradation(3, 4, true)), null));
    return new Manifest(
        version,
        7,
        run,
        List.of(),
        Map.of("kill_ingress", 1),
        List.of(failures),
        List.of(
            new HostDelay(
                0,
                1,
                0.5,
                0.25,
                List.of(HostDelay.Source.forHost("probe", List.of(new Stall(0, 1, 1)))))));
  }
}
