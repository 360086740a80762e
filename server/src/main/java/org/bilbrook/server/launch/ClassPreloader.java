package org.bilbrook.server.launch;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.bilbrook.server.config.NodeRole;

/**
 * Initializes the classes of a role before their first use.
 *
 * <p>The JVM compiles a method from its profile in the AOT cache once its class is initialized. So
 * a follower compiles the leader's code while it is idle, instead of during a failover.
 */
final class ClassPreloader {
  private ClassPreloader() {}

  static void initializeClasses(NodeRole role) throws IOException {
    List<String> packages = new ArrayList<>(List.of("protocol", "transport", "core"));
    packages.addAll(
        switch (role) {
          case REPLICA ->
              List.of("server/log", "server/sequencer", "server/release", "client/feed");
          case INGRESS -> List.of("server/ingress");
          case RELAY -> List.of("server/relay", "server/release", "client/feed");
        });
    for (String path : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      if (new File(path).getName().startsWith("bilbrook-")) {
        try (JarFile jar = new JarFile(path)) {
          jar.stream()
              .map(JarEntry::getName)
              .filter(name -> name.endsWith(".class"))
              .filter(
                  name ->
                      packages.stream().anyMatch(it -> name.startsWith("org/bilbrook/" + it + "/")))
              .forEach(ClassPreloader::initializeClass);
        }
      }
    }
  }

  private static void initializeClass(String entryName) {
    try {
      Class.forName(entryName.substring(0, entryName.lastIndexOf('.')).replace('/', '.'));
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(entryName + " is in a jar but cannot be loaded", e);
    }
  }
}
