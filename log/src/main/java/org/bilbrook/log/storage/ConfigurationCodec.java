package org.bilbrook.log.storage;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.bilbrook.log.Configuration;
import org.bilbrook.log.LogMembership.Member;
import org.bilbrook.log.RetentionState;
import org.bilbrook.log.VoterSet;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.transport.HostResolver;

/** The bytes of a {@link Configuration} in a record, a snapshot and a report. */
public final class ConfigurationCodec {
  private static final int FORMAT_VERSION = 1;

  private ConfigurationCodec() {}

  public static byte[] encodeConfiguration(Configuration configuration) {
    var bytes = new ByteArrayOutputStream();
    try (var output = new DataOutputStream(bytes)) {
      output.writeByte(FORMAT_VERSION);
      output.writeLong(configuration.number());
      output.writeLong(configuration.fenceNumber());
      for (VoterSet voters : List.of(configuration.oldVoters(), configuration.newVoters())) {
        writeNames(output, voters.names());
        output.writeByte(voters.quorumSize());
      }
      writeNames(output, configuration.coreNames());
      writeNames(output, configuration.retiredNames());
      output.writeShort(configuration.members().size());
      for (Member member : configuration.members()) {
        output.writeUTF(member.name());
        for (InetSocketAddress address : List.of(member.logAddress(), member.historyAddress())) {
          output.writeUTF(address.getHostString());
          output.writeShort(address.getPort());
        }
      }
      output.writeLong(configuration.retention().firstRetainedNumber());
      output.writeLong(configuration.retention().lostNumber());
      writeNames(output, configuration.retention().nonExporterNames());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Decodes {@code content}, or throws {@link FormatException}. */
  public static Configuration decodeConfiguration(byte[] content) {
    try (var input = new DataInputStream(new ByteArrayInputStream(content))) {
      int version = input.readUnsignedByte();
      if (version != FORMAT_VERSION) {
        throw new FormatException(
            "a configuration has format version " + version + "; expected " + FORMAT_VERSION);
      }
      long number = input.readLong();
      long fenceNumber = input.readLong();
      var oldVoters = new VoterSet(readNames(input), input.readByte());
      var newVoters = new VoterSet(readNames(input), input.readByte());
      List<String> coreNames = readNames(input);
      List<String> retiredNames = readNames(input);
      List<Member> members = new ArrayList<>();
      for (int count = input.readUnsignedShort(); count > 0; count--) {
        members.add(new Member(input.readUTF(), readAddress(input), readAddress(input)));
      }
      // 0.4.0 omits the trailing names, and ignores them.
      var retention =
          new RetentionState(
              input.readLong(),
              input.readLong(),
              input.available() > 0 ? readNames(input) : List.of());
      return new Configuration(
          number, fenceNumber, oldVoters, newVoters, coreNames, members, retiredNames, retention);
    } catch (IOException | IllegalArgumentException e) {
      throw new FormatException("a configuration is malformed: " + e);
    }
  }

  private static void writeNames(DataOutputStream output, List<String> names) throws IOException {
    output.writeShort(names.size());
    for (String name : names) {
      output.writeUTF(name);
    }
  }

  private static List<String> readNames(DataInputStream input) throws IOException {
    List<String> names = new ArrayList<>();
    for (int count = input.readUnsignedShort(); count > 0; count--) {
      names.add(input.readUTF());
    }
    return names;
  }

  private static InetSocketAddress readAddress(DataInputStream input) throws IOException {
    return HostResolver.createAddress(input.readUTF(), input.readUnsignedShort());
  }
}
