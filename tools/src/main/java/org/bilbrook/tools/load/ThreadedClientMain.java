package org.bilbrook.tools.load;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.bilbrook.checker.recording.RecordingSet;
import org.bilbrook.client.Credentials;
import org.bilbrook.server.node.affinity.CpuAssignment;
import org.bilbrook.server.node.affinity.ThreadPinner;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.Workload;
import org.jspecify.annotations.Nullable;

/**
 * The process of a {@link ThreadedClientProcess}. It reads a {@link Setup} and then {@link
 * Request}s from standard input, one JSON line each, and answers each request with a {@link Reply}.
 */
public final class ThreadedClientMain {
  static final ObjectMapper MAPPER =
      new ObjectMapper()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .addMixIn(Credentials.class, CredentialsAsText.class);

  /** Encodes credentials as the text of their file. */
  abstract static class CredentialsAsText {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Credentials parse(String text) {
      return Credentials.parse(text);
    }

    @JsonValue
    public abstract String toFileText();
  }

  /** {@code clockOffsetNs} is true time minus the host's monotonic clock. */
  record Setup(
      Scenario scenario, long clockOffsetNs, LoadGenerator.Clients clients, CpuAssignment cpus) {}

  /**
   * A request for the status, which can also start the recording or the load.
   *
   * @param recordingSocket the Unix domain socket to which the recordings connect, or null
   * @param measurementStartNs the end of warm-up, or null
   */
  record Request(
      @Nullable String recordingSocket, boolean recordsFeed, @Nullable Long measurementStartNs) {}

  record Reply(LoadStatus status, List<String> errors) {}

  private ThreadedClientMain() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    Setup setup = MAPPER.readValue(input.readLine(), Setup.class);
    var clock = new TrueClock(setup.clockOffsetNs());
    RecordingSet recordings = null;
    try (var clients =
        new ThreadedClientGroup(new Workload(setup.scenario()), clock, setup.clients())) {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        Request request = MAPPER.readValue(line, Request.class);
        if (request.recordingSocket() != null) {
          recordings =
              RecordingSet.createStreaming(
                  Path.of(request.recordingSocket()), clock, request.recordsFeed());
          clients.startRecording(recordings, request.recordsFeed());
        }
        if (request.measurementStartNs() != null) {
          var _ =
              ThreadPinner.start(setup.cpus(), () -> selectCpuIndexes(setup.clients()), List::of);
          clients.startLoad(request.measurementStartNs());
        }
        System.out.println(
            MAPPER.writeValueAsString(new Reply(clients.getStatus(), clients.getErrors())));
      }
    }
    if (recordings != null) {
      recordings.finish();
    }
  }

  private static Map<String, Integer> selectCpuIndexes(LoadGenerator.Clients clients) {
    Map<String, Integer> indexesByThreadName = new HashMap<>();
    for (int gatewayId : clients.gateways().keySet()) {
      indexesByThreadName.put("gateway-" + gatewayId, 0);
      indexesByThreadName.put("application-" + gatewayId, 0);
    }
    clients
        .participants()
        .values()
        .forEach(credentials -> indexesByThreadName.put("participant-" + credentials.firm(), 0));
    return indexesByThreadName;
  }
}
