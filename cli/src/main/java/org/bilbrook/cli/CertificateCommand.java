package org.bilbrook.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.admin.CertificateAuthority;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.config.ClusterConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "certificate",
    description = "Issue or renew the certificate of a node or of the operator. Needs ca.key.")
final class CertificateCommand implements Callable<Integer> {
  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Parameters(paramLabel = "NAME", arity = "1..*", description = "A node's name, or admin.")
  private List<String> names = new ArrayList<>();

  @Option(
      names = "--validity",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long the certificate is valid (default: 730d).")
  private Duration validity = CertificateAuthority.CERTIFICATE_VALIDITY;

  @Override
  public Integer call() throws IOException {
    ClusterConfig cluster = clusterOptions.loadCluster();
    List<String> nodeNames =
        names.stream().filter(name -> !name.equals(CertificateStore.ADMIN_NAME)).toList();
    if (nodeNames.stream().map(cluster::findNode).anyMatch(Objects::isNull)) {
      // Only then, because a renewal must also work while no node accepts the admin certificate.
      try (AdminClient client = AdminClient.open(cluster)) {
        cluster = client.resolveCluster();
      }
    }
    nodeNames.forEach(cluster::getNode);
    var store = new CertificateStore(cluster);
    for (String name : names) {
      new CertificateAuthority(store).issueCertificate(name, validity);
      System.out.println(
          "Wrote " + store.getCertificateFile(name) + " and " + store.getKeyFile(name));
    }
    return 0;
  }
}
