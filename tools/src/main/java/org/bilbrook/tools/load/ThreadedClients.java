package org.bilbrook.tools.load;

import java.io.IOException;
import java.util.List;
import org.bilbrook.checker.RunRecorder;

/**
 * The clients of a run that have their own threads, as firms' clients do. No scenario names them.
 */
public interface ThreadedClients extends AutoCloseable {
  /** Starts to record; {@code recordsFeed} is true if no other participant records the batches. */
  void startRecording(RunRecorder recorder, boolean recordsFeed) throws IOException;

  /** Schedules warm-up so that it ends at {@code measurementStartNs}. */
  void startLoad(long measurementStartNs);

  LoadStatus getStatus();

  /** Returns the process that runs the clients' threads. */
  long getProcessId();

  /** Returns a message for each client that has ended by itself. */
  List<String> getErrors();

  /** Stops the clients, after which no recorder is called. It may be repeated. */
  @Override
  void close();
}
