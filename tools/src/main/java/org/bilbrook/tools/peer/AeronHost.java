package org.bilbrook.tools.peer;

import io.aeron.Aeron;
import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import java.util.function.Function;
import org.agrona.concurrent.AgentInvoker;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.NoOpLock;

/** One thread that runs a media driver and a client of it, until the process ends. */
final class AeronHost {
  /** The application's part of the thread. */
  interface Role {
    int doWork();

    boolean isConnected();
  }

  private volatile boolean isConnected;

  /** With {@code hasDriverThreads}, the driver has threads of its own. */
  AeronHost(
      PeerPlan plan, String name, boolean hasDriverThreads, Function<Aeron, Role> roleFactory) {
    MediaDriver.Context context =
        AeronTuning.configureDriver(new MediaDriver.Context())
            .aeronDirectoryName(plan.resolveDriverDirectory(name));
    if (!hasDriverThreads) {
      context.threadingMode(ThreadingMode.INVOKER);
    }
    Thread.ofPlatform().name(name).daemon().start(() -> runRole(context, roleFactory));
  }

  boolean isConnected() {
    return isConnected;
  }

  private void runRole(MediaDriver.Context context, Function<Aeron, Role> roleFactory) {
    AgentInvoker driver = MediaDriver.launch(context).sharedAgentInvoker();
    Aeron aeron =
        Aeron.connect(
            new Aeron.Context()
                .aeronDirectoryName(context.aeronDirectoryName())
                .driverAgentInvoker(driver)
                .resourceLingerDurationNs(AeronTuning.RESOURCE_LINGER_NS)
                .useConductorAgentInvoker(true)
                .awaitingIdleStrategy(AeronTuning.createIdleStrategy())
                .clientLock(NoOpLock.INSTANCE));
    Role role = roleFactory.apply(aeron);
    IdleStrategy idleStrategy = AeronTuning.createIdleStrategy();
    while (true) {
      int workCount = role.doWork() + aeron.conductorAgentInvoker().invoke();
      idleStrategy.idle(workCount + (driver == null ? 0 : driver.invoke()));
      if (!isConnected && role.isConnected()) {
        isConnected = true;
      }
    }
  }
}
