package org.bilbrook.tools;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final String[] MODULE_PACKAGES =
      Stream.of(
              "tools",
              "cli",
              "local",
              "audit",
              "server",
              "log",
              "client.*", // The package client itself holds the credentials, in the transport
              // module.
              "core",
              "transport",
              "checker",
              "protocol")
          .map(module -> "org.bilbrook." + module + "..")
          .toArray(String[]::new);
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(
              location -> !location.contains("-tests.jar") && !location.contains("test-support"))
          .importPackages("org.bilbrook");

  @Test
  void modulesDependDownward() {
    for (int index = 1; index < MODULE_PACKAGES.length; index++) {
      noClasses()
          .that()
          .resideInAPackage(MODULE_PACKAGES[index])
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(Arrays.copyOf(MODULE_PACKAGES, index))
          .check(CLASSES);
    }
    noClasses()
        .that()
        .resideInAPackage("org.bilbrook.core..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.bilbrook.transport..")
        .check(CLASSES);
  }

  @Test
  void serverDoesNotDependOnClient() {
    noClasses()
        .that()
        .resideInAnyPackage("org.bilbrook.server..", "org.bilbrook.log..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.bilbrook.client.*..")
        .check(CLASSES);
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("org.bilbrook.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void coreHasNoIoClockOrThread() {
    noClasses()
        .that()
        .resideInAPackage("org.bilbrook.core..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.io..", "java.net..", "java.nio.channels..", "java.nio.file..")
        .orShould()
        .dependOnClassesThat()
        .haveFullyQualifiedName(Thread.class.getName())
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .check(CLASSES);
  }

  @Test
  void orderPathUsesOnlyTheNetworkInterface() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "..server.ingress..",
            "..server.replica..",
            "..server.node.release..",
            "..server.relay..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("java\\.(net|nio\\.channels)\\.(Server)?Socket(Channel)?|.*\\.NioNetwork")
        .check(CLASSES);
  }

  @Test
  void consensusStaysBehindTheLogInterface() {
    noClasses()
        .that()
        .resideOutsideOfPackage("org.bilbrook.log..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.bilbrook.log.consensus..")
        .check(CLASSES);
  }
}
