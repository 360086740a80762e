package org.bilbrook.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("org.bilbrook");

  @Test
  void modulesDependDownward() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("cli")
        .definedBy("org.bilbrook.cli..")
        .layer("bench")
        .definedBy("org.bilbrook.bench..")
        .layer("server")
        .definedBy("org.bilbrook.server..")
        .layer("client")
        .definedBy("org.bilbrook.client..")
        .layer("core")
        .definedBy("org.bilbrook.core..")
        .layer("transport")
        .definedBy("org.bilbrook.transport..")
        .layer("protocol")
        .definedBy("org.bilbrook.protocol..")
        .whereLayer("cli")
        .mayNotBeAccessedByAnyLayer()
        .whereLayer("bench")
        .mayOnlyBeAccessedByLayers("cli")
        .whereLayer("server")
        .mayOnlyBeAccessedByLayers("cli", "bench")
        .whereLayer("core")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("transport")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("protocol")
        .mayNotAccessAnyLayer()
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
            "..server.ingress..", "..server.sequencer..", "..server.release..", "..server.relay..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("java\\.(net|nio\\.channels)\\.(Server)?Socket(Channel)?|.*\\.NioNetwork")
        .check(CLASSES);
  }

  @Test
  void consensusStaysBehindTheLogInterface() {
    noClasses()
        .that()
        .resideOutsideOfPackage("org.bilbrook.server.log..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("..server.log.consensus..")
        .check(CLASSES);
  }

  @Test
  void checkerSharesNoOrderingCodeWithTheService() {
    noClasses()
        .that()
        .resideInAPackage("org.bilbrook.bench.check..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("org.bilbrook.core..", "org.bilbrook.server..")
        .check(CLASSES);
  }
}
