package org.bilbrook.server.simulation;

import java.util.Random;

/** A fault that ends a node's service. */
enum NodeFault {
  CRASH,
  PAUSE,
  ISOLATE,
  FILL_DISK,
  HANG_DISK;

  private static final int DISK_FAULT_COUNT = 2;

  /** Only a replica gets a disk fault. */
  static NodeFault drawFault(ServiceHost host, Random random) {
    int excludedCount = host instanceof ReplicaHost ? 0 : DISK_FAULT_COUNT;
    return values()[random.nextInt(values().length - excludedCount)];
  }

  void injectFault(ServiceHost host) {
    switch (this) {
      case CRASH -> host.crash();
      case PAUSE -> host.setPaused(true);
      case ISOLATE -> host.simulation.isolateHost(host.name);
      case FILL_DISK -> ((ReplicaHost) host).fillDisk();
      case HANG_DISK -> ((ReplicaHost) host).log.setDiskHung(true);
    }
  }
}
