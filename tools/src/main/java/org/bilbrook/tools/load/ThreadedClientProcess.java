package org.bilbrook.tools.load;

import static org.bilbrook.tools.load.ThreadedClientMain.MAPPER;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.bilbrook.checker.RunRecorder;
import org.bilbrook.checker.recording.RecordingReceiver;
import org.bilbrook.local.JavaCommand;
import org.bilbrook.server.node.affinity.CpuAssignment;
import org.bilbrook.server.node.affinity.ThreadPinner;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.tools.load.ThreadedClientMain.Reply;
import org.bilbrook.tools.load.ThreadedClientMain.Request;
import org.bilbrook.tools.load.ThreadedClientMain.Setup;
import org.bilbrook.tools.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/** {@link ThreadedClients} in a child process, which ends when its standard input closes. */
public final class ThreadedClientProcess implements ThreadedClients {
  /** All its clients share the first reserved CPU. */
  public static final int CPU_COUNT = 1;

  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

  private final Process process;
  private final int clientCount;
  private @Nullable RecordingReceiver receiver;
  private List<String> errors = List.of();

  /** Starts the process; its JVM option files are written to the directory of {@code cluster}. */
  public ThreadedClientProcess(
      Scenario scenario, TrueClock clock, LoadGenerator.Clients clients, ClusterConfig cluster)
      throws IOException {
    clientCount = clients.gateways().size() + clients.participants().size();
    process =
        ThreadPinner.startProcess(
            new ProcessBuilder(
                    JavaCommand.createNodeCommand(cluster.getDirectory(), ThreadedClientMain.class))
                .redirectError(ProcessBuilder.Redirect.INHERIT));
    writeLine(
        new Setup(
            scenario,
            clock.toTrueTimeNs(0),
            clients,
            CpuAssignment.forReservedCpus(cluster, cluster.getNodes().getFirst().host())));
  }

  @Override
  public void startRecording(RunRecorder recorder, boolean recordsFeed) throws IOException {
    receiver = new RecordingReceiver(recorder);
    callProcess(new Request(receiver.getSocketFile().toString(), recordsFeed, null));
    receiver.acceptRecordings(clientCount + (recordsFeed ? 1 : 0));
  }

  @Override
  public void startLoad(long measurementStartNs) {
    callProcess(new Request(null, false, measurementStartNs));
  }

  @Override
  public LoadStatus getStatus() {
    return callProcess(new Request(null, false, null));
  }

  @Override
  public long getProcessId() {
    return process.pid();
  }

  @Override
  public synchronized List<String> getErrors() {
    return errors;
  }

  @Override
  public void close() {
    CloseHelper.quietClose(process.getOutputStream());
    process
        .onExit()
        .completeOnTimeout(process, EXIT_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .join()
        .destroyForcibly();
    CloseHelper.close(receiver);
  }

  private synchronized LoadStatus callProcess(Request request) {
    try {
      writeLine(request);
      String line = process.inputReader().readLine();
      if (line == null) {
        throw new EOFException("it has exited");
      }
      Reply reply = MAPPER.readValue(line, Reply.class);
      errors = reply.errors();
      return reply.status();
    } catch (IOException e) {
      throw new UncheckedIOException(
          "the process of the threaded clients failed: " + e.getMessage(), e);
    }
  }

  private void writeLine(Object value) throws IOException {
    Writer writer = process.outputWriter(StandardCharsets.UTF_8);
    writer.write(MAPPER.writeValueAsString(value) + "\n");
    writer.flush();
  }
}
