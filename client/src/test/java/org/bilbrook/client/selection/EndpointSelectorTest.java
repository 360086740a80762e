package org.bilbrook.client.selection;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.bilbrook.client.Endpoint;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Runs the vectors that the Python selector also runs. */
class EndpointSelectorTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final long STATUS_INTERVAL_MS = 50;

  @TestFactory
  Stream<DynamicTest> performsExpectedActions() throws IOException {
    JsonNode vectors =
        new ObjectMapper().readTree(new File("../protocol/vectors/endpoint-selector.json"));
    return vectors
        .get("cases")
        .valueStream()
        .map(
            vector ->
                DynamicTest.dynamicTest(
                    vector.get("name").asText(), () -> runVector(vector, vectors.get("settings"))));
  }

  private static void runVector(JsonNode vector, JsonNode settings) {
    var recorder = new ActionRecorder();
    var selector =
        new EndpointSelector(
            parseEndpoints(vector),
            new SelectorSettings(
                vector.path("spreadKey").asText(),
                settings.get("firstDialDelayMs").asLong() * MILLISECOND_NS,
                settings.get("dialIntervalMs").asLong() * MILLISECOND_NS,
                settings.get("standbyDelayMs").asLong() * MILLISECOND_NS,
                settings.get("maxLagMs").asLong() * MILLISECOND_NS,
                settings.get("returnIntervalMs").asLong() * MILLISECOND_NS,
                settings.get("maxExtraTransitMs").asLong() * MILLISECOND_NS),
            recorder,
            0);
    long dueNs = 0;
    for (long timeMs = 0; timeMs <= vector.get("endMs").asLong(); timeMs++) {
      recorder.timeMs = timeMs;
      long nowNs = timeMs * MILLISECOND_NS;
      for (JsonNode event : vector.get("events")) {
        long startMs = event.get("atMs").asLong();
        if (timeMs >= startMs
            && timeMs <= event.path("untilMs").asLong(startMs)
            && (timeMs - startMs) % STATUS_INTERVAL_MS == 0) {
          applyEvent(selector, event, timeMs);
          dueNs = nowNs + selector.doWork(nowNs);
        }
      }
      if (nowNs >= dueNs) {
        dueNs = nowNs + selector.doWork(nowNs);
      }
    }

    assertEquals(
        vector.get("actions").valueStream().map(JsonNode::asText).toList(), recorder.actions);
  }

  private static void applyEvent(EndpointSelector selector, JsonNode event, long timeMs) {
    long nowNs = timeMs * MILLISECOND_NS;
    Endpoint endpoint = parseEndpoint(event.path("endpoint"));
    switch (event.get("event").asText()) {
      case "status" -> {
        long positionMs = event.path("positionMs").asLong(timeMs - event.path("lagMs").asLong());
        var progress =
            new ServerProgress(
                event.path("epoch").asLong(1),
                event.path("term").asLong(1),
                positionMs * MILLISECOND_NS);
        selector.onStatus(endpoint, progress, event.path("isDraining").asBoolean(), nowNs);
      }
      case "frameProgress" ->
          selector.onFrameProgress(
              event.get("sentSequence").asLong(), event.get("receivedSequence").asLong(), nowNs);
      case "closed" -> selector.onClosed(endpoint, false, nowNs);
      case "workerFull" -> selector.onClosed(endpoint, true, nowNs);
      case "endpoints" -> selector.onEndpoints(parseEndpoints(event), nowNs);
      case "impaired" -> selector.onImpaired(endpoint, nowNs);
      case "statusOverdue" -> selector.onStatusOverdue(endpoint);
      case "switchFailed" -> selector.onSwitchFailed(endpoint, nowNs);
      case "timestamp" ->
          selector.onTimestamp(
              endpoint, nowNs - event.get("delayMs").asLong() * MILLISECOND_NS, nowNs);
      case "pathTolerance" ->
          selector.onPathTolerance(endpoint, event.get("toleranceMs").asLong() * MILLISECOND_NS);
      case "local" -> selector.onLocality(endpoint, true);
      case "silence" -> selector.onSilence(endpoint);
      case "returnRequested" -> selector.onReturnRequested(endpoint);
      case "sessionStarted" -> selector.onSessionStarted(endpoint, nowNs);
      default -> throw new IllegalArgumentException("unknown event " + event);
    }
  }

  private static List<Endpoint> parseEndpoints(JsonNode parent) {
    return parent.get("endpoints").valueStream().map(EndpointSelectorTest::parseEndpoint).toList();
  }

  private static Endpoint parseEndpoint(JsonNode text) {
    String[] addressAndPort = text.asText().split(":", -1);
    String[] nodeAndHost = addressAndPort[0].split("@", -1);
    int port = addressAndPort.length > 1 ? Integer.parseInt(addressAndPort[1]) : 1;
    return new Endpoint(nodeAndHost[0], "zone", nodeAndHost[nodeAndHost.length - 1], port);
  }

  private static final class ActionRecorder implements EndpointSelector.Actions {
    final List<String> actions = new ArrayList<>();
    long timeMs;

    @Override
    public void openConnection(Endpoint endpoint) {
      recordAction("open", endpoint);
    }

    @Override
    public void closeConnection(Endpoint endpoint, String reason) {
      recordAction("close", endpoint);
    }

    @Override
    public void startSession(Endpoint endpoint, String reason) {
      recordAction("start", endpoint);
    }

    @Override
    public void stopSession(Endpoint endpoint) {
      recordAction("stop", endpoint);
    }

    private void recordAction(String name, Endpoint endpoint) {
      String host = endpoint.host().equals(endpoint.node()) ? "" : "@" + endpoint.host();
      String port = endpoint.port() == 1 ? "" : ":" + endpoint.port();
      actions.add(timeMs + " " + name + " " + endpoint.node() + host + port);
    }
  }
}
