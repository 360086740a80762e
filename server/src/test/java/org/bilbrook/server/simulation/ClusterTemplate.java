package org.bilbrook.server.simulation;

import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.bilbrook.transport.TlsMaterial;

/** The cluster file and certificates of one topology, which all runs share and none modifies. */
record ClusterTemplate(
    ClusterConfig config, TlsMaterial tlsMaterial, X509Certificate caCertificate) {
  /** Returns the topologies of the seeded runs. */
  static List<ClusterTemplate> createVariants(Path directory) throws IOException {
    return List.of(
        create(directory.resolve("three"), LocalTopology.createDefault()),
        create(
            directory.resolve("five"),
            LocalTopology.createDefault().withReplicas(5).withIngresses(3, 1).withRootRelays(2)),
        create(
            directory.resolve("threads"),
            LocalTopology.createDefault().withIngresses(2, 2).withRelays(2, 2)));
  }

  static ClusterTemplate create(Path directory, LocalTopology topology) throws IOException {
    // The smallest buffers, because each start of a node allocates them.
    topology
        .withSetting("release.delivery_record_bytes", "0")
        .withSetting("release.spool_bytes", "\"16MiB\"");
    try (var ports = new PortAllocator()) {
      ClusterConfig config = topology.initializeCluster(directory, ports);
      var certificates = new CertificateStore(config);
      return new ClusterTemplate(
          config,
          certificates.loadMaterial("relay-1"),
          certificates.loadCertificate(CertificateStore.CA_NAME));
    }
  }
}
