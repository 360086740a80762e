package org.bilbrook.tools.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.bilbrook.local.LocalNode;
import org.bilbrook.log.LogStatus;
import org.bilbrook.server.replica.log.LogOperations;
import org.bilbrook.tools.network.ActiveFault;
import org.bilbrook.tools.scenario.Scenario.Fault;

/** A node process on this machine and the faults that apply to it. Faults may overlap. */
public final class FaultableNode {
  private final LocalNode node;
  private final FaultFile faultFile;
  private final DiskImage diskImage;
  private final Path scratchDirectory;
  private final List<ActiveFault> activeFaults = new ArrayList<>();
  private boolean isKilled;
  private boolean isPaused;

  public FaultableNode(LocalNode node, Path clusterFile) throws IOException {
    this.node = node;
    faultFile = new FaultFile(clusterFile, node.getName());
    faultFile.writeFaults(List.of());
    scratchDirectory = node.getDataDirectory().resolveSibling(node.getName() + ".faults");
    diskImage =
        new DiskImage(
            node.getDataDirectory(),
            node.getConfig().getLogDirectory(),
            scratchDirectory.resolve("image"));
  }

  public void captureDiskImage(LogOperations log) throws IOException {
    diskImage.captureImage(
        () -> {
          LogStatus status = log.getStatus(node.getConfig());
          return new DiskImage.Positions(status.commitIndex(), status.lastIndex());
        });
  }

  /** A fault starts without waiting for its effect, so that several nodes fail together. */
  public synchronized void setFaultActive(ActiveFault fault, boolean isActive) throws IOException {
    if (isActive) {
      activeFaults.add(fault);
    } else {
      activeFaults.remove(fault);
    }
    applyActiveFaults();
  }

  /** Applies the disk part of a fault that has started, once the process has ended. */
  public synchronized void damageDisk(Fault.Kind kind) throws IOException {
    if (kind != Fault.Kind.WIPE_DISK && kind != Fault.Kind.RESTORE_OLD_DISK) {
      return;
    }
    node.kill();
    // Deleting gigabytes now would stall the other replicas, which share this file system.
    Files.createDirectories(scratchDirectory);
    if (Files.exists(node.getDataDirectory())) {
      Files.move(
          node.getDataDirectory(),
          Files.createTempDirectory(scratchDirectory, "discarded").resolve("data"));
    }
    if (kind == Fault.Kind.RESTORE_OLD_DISK) {
      diskImage.restoreDisk();
    } else {
      Files.createDirectories(node.getDataDirectory());
    }
  }

  private void applyActiveFaults() throws IOException {
    faultFile.writeFaults(
        activeFaults.stream().filter(fault -> fault.kind() != Fault.Kind.PAUSE).toList());
    List<Fault.Kind> kinds = activeFaults.stream().map(ActiveFault::kind).toList();
    if (kinds.stream().anyMatch(Fault.Kind::killsProcess)) {
      if (kinds.stream().filter(Fault.Kind::killsProcess).allMatch(Fault.Kind.TERMINATE::equals)) {
        node.sendTerminate();
      } else {
        node.sendKill();
      }
      isKilled = true;
      isPaused = false;
      return;
    }
    if (isKilled) {
      node.awaitExit();
      node.start();
      isKilled = false;
    }
    if (isPaused != kinds.contains(Fault.Kind.PAUSE)) {
      isPaused = !isPaused;
      if (isPaused) {
        node.pause();
      } else {
        node.resume();
      }
    }
  }
}
