package org.bilbrook.checker.recording;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.agrona.CloseHelper;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.checker.DeliveryRecorder;
import org.bilbrook.checker.FeedRecorder;
import org.bilbrook.checker.GatewayRecorder;
import org.bilbrook.checker.RunRecorder;

/** Records the threads of one load process in one file each, and replays such files. */
public final class RecordingSet implements RunRecorder, AutoCloseable {
  static final String GATEWAY_SUFFIX = ".gateways";
  static final String DELIVERY_SUFFIX = ".deliveries";
  private static final String FEED_SUFFIX = ".feed";

  /** Opens the output of the recording {@code name}, whose suffix gives its kind. */
  interface ChannelFactory {
    WritableByteChannel openChannel(String name) throws IOException;
  }

  private final ChannelFactory channelFactory;
  private final boolean isStreaming;
  private final NanoClock clock;
  private final ExecutorService fileExecutor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("recording").daemon().factory());
  private final List<RecordingWriter> writers = new ArrayList<>();
  private final List<Path> files = new ArrayList<>();
  private final FeedRecorder feedRecorder;

  /** Exactly one process of a run sets {@code recordsFeed}; the others record only digests. */
  public RecordingSet(Path directory, NanoClock clock, boolean recordsFeed) {
    channelFactory = name -> openFile(directory.resolve(name));
    isStreaming = false;
    this.clock = clock;
    feedRecorder = createFeedRecorder(recordsFeed);
  }

  /** Streams to the channels, each write of which consists of whole events. */
  RecordingSet(ChannelFactory channelFactory, NanoClock clock, boolean recordsFeed) {
    this.channelFactory = channelFactory;
    isStreaming = true;
    this.clock = clock;
    feedRecorder = createFeedRecorder(recordsFeed);
  }

  /** Records to the {@link RecordingReceiver} at {@code socketFile} instead of to files. */
  public static RecordingSet createStreaming(
      Path socketFile, NanoClock clock, boolean recordsFeed) {
    return new RecordingSet(name -> openSocket(socketFile, name), clock, recordsFeed);
  }

  /** Replays {@code files} into {@code recorder} in the order in which the events occurred. */
  public static void replayRecordings(List<Path> files, RunRecorder recorder)
      throws IOException, InterruptedException {
    List<RecordingReader> readers = new ArrayList<>();
    try {
      for (Path file : files) {
        readers.add(new RecordingReader(file.toString(), FileChannel.open(file), recorder));
      }
      var pending = new PriorityQueue<>(Comparator.comparingLong(RecordingReader::getTimeMarkNs));
      pending.addAll(readers);
      while (!pending.isEmpty()) {
        RecordingReader earliest = pending.remove();
        if (earliest.replayUntilTimeMark()) {
          pending.add(earliest);
        }
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
      }
    } finally {
      CloseHelper.closeAll(readers);
    }
  }

  @Override
  public GatewayRecorder createGatewayRecorder() {
    return createWriter(GATEWAY_SUFFIX);
  }

  @Override
  public DeliveryRecorder createDeliveryRecorder() {
    return createWriter(DELIVERY_SUFFIX);
  }

  @Override
  public FeedRecorder getFeedRecorder() {
    return feedRecorder;
  }

  /** Completes the files and returns them, after the load threads have stopped. */
  public List<Path> finish() throws IOException, InterruptedException {
    for (RecordingWriter writer : writers) {
      writer.finishRecording();
    }
    return List.copyOf(files);
  }

  @Override
  public void close() {
    fileExecutor.shutdownNow();
  }

  private synchronized RecordingWriter createWriter(String suffix) {
    try {
      writers.add(
          new RecordingWriter(
              channelFactory.openChannel(writers.size() + suffix),
              isStreaming,
              fileExecutor,
              clock));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return writers.getLast();
  }

  private FeedRecorder createFeedRecorder(boolean recordsFeed) {
    return recordsFeed ? createWriter(FEED_SUFFIX) : (_, _, _, _) -> {};
  }

  private WritableByteChannel openFile(Path file) throws IOException {
    files.add(file);
    return FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
  }

  private static WritableByteChannel openSocket(Path socketFile, String name) throws IOException {
    SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(socketFile));
    new DataOutputStream(Channels.newOutputStream(channel)).writeUTF(name);
    return channel;
  }
}
