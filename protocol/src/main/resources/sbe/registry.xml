<?xml version="1.0" encoding="UTF-8"?>
<!--
  The firm registry, which is the document of a ConfigurationRecord, and the topology.

  Stored messages of every version must decode: add only new messages, or trailing fields with
  sinceVersion, and raise the version. The id equals that of admin.xml, but the versions are independent.
-->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
    package="org.bilbrook.protocol.sbe.registry" id="6" version="4" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>

  <sbe:message name="RegistryDocument" id="6">
    <group name="firms" id="1" description="In order of firm id">
      <field name="maxOrdersPerSecond" id="1" type="int64"/>
      <field name="pinnedDelayNs" id="2" type="int64"/>
      <field name="roles" id="3" type="uint8" description="Bit 0 gateway, 1 participant, 2 publisher, 3 results, 4 reference"/>
      <field name="isRevoked" id="4" type="uint8"/>
      <field name="isSuspended" id="8" type="uint8" sinceVersion="2"/>
      <field name="maxUplinkDelayNs" id="9" type="int64" sinceVersion="2"/>
      <field name="overlapEndMs" id="10" type="int64" sinceVersion="2" description="Unix time at which previousTokenHash expires"/>
      <field name="cancelsOnDisconnect" id="13" type="uint8" sinceVersion="2"/>
      <field name="allowsCancels" id="21" type="uint8" sinceVersion="4"/>
      <group name="gateways" id="5">
        <field name="gatewayId" id="1" type="uint16"/>
      </group>
      <data name="name" id="6" type="text"/>
      <data name="tokenHash" id="7" type="text"/>
      <data name="previousTokenHash" id="11" type="text" sinceVersion="2"/>
      <data name="zone" id="12" type="text" sinceVersion="2"/>
      <data name="readOnlyTokenHash" id="20" type="text" sinceVersion="3"/>
    </group>
  </sbe:message>

  <sbe:message name="TopologyDocument" id="7" description="The document of a TopologyRecord">
    <field name="topologyVersion" id="1" type="int64"/>
    <field name="formatLevel" id="6" type="uint16" description="Selects the formats that nodes write"/>
    <group name="roles" id="2" description="Replica, ingress and relay, in this order">
      <field name="nextId" id="1" type="int32"/>
    </group>
    <group name="members" id="3">
      <field name="nodeId" id="1" type="int32"/>
      <field name="role" id="2" type="uint8" description="An index of roles"/>
      <field name="basePort" id="3" type="uint16"/>
      <field name="threadCount" id="4" type="uint16"/>
      <field name="isDrained" id="5" type="uint8"/>
      <field name="childLimit" id="11" type="int16" description="The most children of a forwarding edge; -1 if it has failed"/>
      <field name="state" id="12" type="uint8" description="0 active, 1 joining, 2 leaving, 3 learner"/>
      <data name="name" id="6" type="text"/>
      <data name="host" id="7" type="text"/>
      <data name="zone" id="8" type="text"/>
      <data name="publicHost" id="13" type="text" description="The address that firms are given"/>
      <data name="parents" id="9" type="text" description="Names, separated by spaces"/>
      <data name="configuredParents" id="10" type="text" description="The parents in the cluster file"/>
    </group>
    <group name="actions" id="4" description="The recent actions of the placement function, oldest first">
      <field name="kind" id="1" type="uint8" description="0 drain, 1 readmission, 2 undone drain, 3 transfer"/>
      <field name="nodeGroup" id="2" type="uint8" description="0 replicas, 1 ingresses, 2 edge relays"/>
      <field name="timeNs" id="3" type="int64"/>
      <field name="holdDownNs" id="4" type="int64"/>
      <field name="delayNs" id="5" type="int64"/>
      <field name="rate" id="6" type="double"/>
      <field name="causeMask" id="7" type="int32"/>
      <data name="name" id="8" type="text"/>
    </group>
    <group name="removed" id="5" description="Former members">
      <data name="name" id="1" type="text"/>
    </group>
  </sbe:message>
</sbe:messageSchema>
