package org.bilbrook.checker.recording;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.bilbrook.checker.RunRecorder;

/** Replays what {@link RecordingSet#createStreaming} records in another process, as it occurs. */
public final class RecordingReceiver implements AutoCloseable {
  private final RunRecorder recorder;
  private final ServerSocketChannel server;
  private final Path socketFile;
  private final List<Future<?>> replays = new ArrayList<>();
  private final ExecutorService executor =
      Executors.newThreadPerTaskExecutor(
          Thread.ofPlatform().name("recording-receiver-", 0).daemon().factory());

  /** Listens on a new Unix domain socket. */
  public RecordingReceiver(RunRecorder recorder) throws IOException {
    this.recorder = recorder;
    server = ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(null);
    socketFile = ((UnixDomainSocketAddress) server.getLocalAddress()).getPath();
  }

  public Path getSocketFile() {
    return socketFile;
  }

  /** Starts to replay the {@code recordingCount} recordings that the other process has created. */
  public void acceptRecordings(int recordingCount) throws IOException {
    for (int index = 0; index < recordingCount; index++) {
      SocketChannel channel = server.accept();
      String name = new DataInputStream(Channels.newInputStream(channel)).readUTF();
      replays.add(executor.submit(() -> replayRecording(name, channel)));
    }
  }

  /** Waits until the other process has closed every recording. */
  @Override
  public void close() throws IOException {
    server.close();
    Files.deleteIfExists(socketFile);
    executor.close();
    for (Future<?> replay : replays) {
      if (replay.state() == Future.State.FAILED) {
        throw new IOException("cannot replay a recording", replay.exceptionNow());
      }
    }
  }

  private void replayRecording(String name, SocketChannel channel) {
    try (var reader = new RecordingReader(name, channel, recorder)) {
      reader.replayUntilEnd();
    } catch (EOFException e) {
      // The other process has crashed, which its parent reports.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
