package org.bilbrook.server.node.topology;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.health.NodeGroup;
import org.bilbrook.core.health.PlacementAction;
import org.bilbrook.core.health.PlacementAction.Kind;
import org.bilbrook.core.health.PlacementHistory;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.sbe.registry.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.registry.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.registry.TopologyDocumentDecoder;
import org.bilbrook.protocol.sbe.registry.TopologyDocumentEncoder;
import org.bilbrook.server.node.config.NodeRole;

/** Converts between a {@link Topology} and its document in the log. */
public final class TopologyCodec {
  /** The role of each value of a {@code role} field. */
  private static final List<NodeRole> ROLES =
      List.of(NodeRole.REPLICA, NodeRole.INGRESS, NodeRole.RELAY);

  private static final List<Kind> KINDS =
      List.of(Kind.DRAIN, Kind.READMIT, Kind.UNDO, Kind.TRANSFER);
  private static final List<NodeGroup> GROUPS =
      List.of(NodeGroup.REPLICA, NodeGroup.INGRESS, NodeGroup.EDGE_RELAY);

  private static final List<Member.State> STATES =
      List.of(
          Member.State.ACTIVE, Member.State.JOINING, Member.State.LEAVING, Member.State.LEARNER);

  private TopologyCodec() {}

  public static byte[] encodeTopology(Topology topology) {
    var buffer = new ExpandableArrayBuffer();
    var encoder =
        new TopologyDocumentEncoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder());
    encoder.topologyVersion(topology.version()).formatLevel(topology.formatLevel());
    var roles = encoder.rolesCount(ROLES.size());
    ROLES.forEach(role -> roles.next().nextId(topology.nextIds().getOrDefault(role, 0)));
    var entries = encoder.membersCount(topology.members().size());
    for (Member member : topology.members()) {
      entries
          .next()
          .nodeId(member.id())
          .role((short) ROLES.indexOf(member.role()))
          .basePort(member.location().basePort())
          .threadCount(member.location().threadCount())
          .isDrained((short) (member.isDrained() ? 1 : 0))
          .childLimit((short) member.childLimit())
          .state((short) STATES.indexOf(member.state()))
          .name(member.name())
          .host(member.location().host())
          .zone(member.location().zone())
          .publicHost(member.location().publicHost())
          .parents(String.join(" ", member.parents()))
          .configuredParents(String.join(" ", member.configuredParents()));
    }
    var actions = encoder.actionsCount(topology.history().actions().size());
    for (PlacementAction action : topology.history().actions()) {
      actions
          .next()
          .kind((short) KINDS.indexOf(action.kind()))
          .nodeGroup((short) GROUPS.indexOf(action.group()))
          .timeNs(action.timeNs())
          .holdDownNs(action.holdDownNs())
          .delayNs(action.delayNs())
          .rate(action.rate())
          .causeMask(action.causeMask())
          .name(action.name());
    }
    var removed = encoder.removedCount(topology.removedNames().size());
    topology.removedNames().forEach(name -> removed.next().name(name));
    return Arrays.copyOf(buffer.byteArray(), encoder.limit());
  }

  /** Decodes {@code content}, or throws {@link FormatException}. */
  public static Topology decodeTopology(byte[] content) {
    var buffer = new UnsafeBuffer(content);
    int templateId = MessageSchema.REGISTRY.readTemplateId(buffer, 0, content.length);
    if (templateId != TopologyDocumentDecoder.TEMPLATE_ID) {
      throw new FormatException("the topology has unknown templateId " + templateId);
    }
    try {
      var decoder =
          new TopologyDocumentDecoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder());
      Map<NodeRole, Integer> nextIds = new EnumMap<>(NodeRole.class);
      for (var role : decoder.roles()) {
        nextIds.put(ROLES.get(nextIds.size()), role.nextId());
      }
      nextIds.values().removeIf(nextId -> nextId == 0);
      List<Member> members = new ArrayList<>();
      for (var entry : decoder.members()) {
        members.add(decodeMember(entry));
      }
      List<PlacementAction> actions = new ArrayList<>();
      for (var entry : decoder.actions()) {
        actions.add(
            new PlacementAction(
                KINDS.get(entry.kind()),
                GROUPS.get(entry.nodeGroup()),
                entry.name(),
                entry.timeNs(),
                entry.holdDownNs(),
                entry.delayNs(),
                entry.rate(),
                entry.causeMask()));
      }
      List<String> removedNames = new ArrayList<>();
      decoder.removed().forEach(entry -> removedNames.add(entry.name()));
      return new Topology(
          decoder.topologyVersion(),
          members,
          nextIds,
          new PlacementHistory(actions),
          removedNames,
          decoder.formatLevel());
    } catch (IndexOutOfBoundsException | NegativeArraySizeException | IllegalArgumentException e) {
      throw new FormatException("the topology is malformed: " + e.getMessage());
    }
  }

  /** Splits names that are separated by spaces. */
  public static List<String> splitNames(String text) {
    return text.isEmpty() ? List.of() : List.of(text.split(" "));
  }

  /** Reads the text fields in schema order. */
  private static Member decodeMember(TopologyDocumentDecoder.MembersDecoder entry) {
    return new Member(
        entry.nodeId(),
        entry.name(),
        ROLES.get(entry.role()),
        new Location(
            entry.host(), entry.basePort(), entry.zone(), entry.threadCount(), entry.publicHost()),
        splitNames(entry.parents()),
        splitNames(entry.configuredParents()),
        entry.isDrained() != 0,
        entry.childLimit(),
        STATES.get(entry.state()));
  }
}
