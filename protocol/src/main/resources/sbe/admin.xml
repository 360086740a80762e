<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
    package="org.bilbrook.protocol.sbe.admin" id="6" version="4" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>

  <sbe:message name="CommandRequest" id="1" description="Operator to node">
    <field name="requestId" id="1" type="int64"/>
    <data name="command" id="2" type="text"/>
    <data name="arguments" id="3" type="bytes" description="JSON object of strings"/>
  </sbe:message>

  <sbe:message name="CommandReply" id="2" description="Node to operator">
    <field name="requestId" id="1" type="int64"/>
    <field name="isError" id="2" type="uint8"/>
    <data name="body" id="3" type="bytes" description="JSON result, or UTF-8 error message"/>
  </sbe:message>

  <sbe:message name="RegistrySubscription" id="3" description="Ingress or relay to replica"/>

  <sbe:message name="RegistryUpdate" id="4" description="Leader to subscriber">
    <field name="registryVersion" id="1" type="int64"/>
    <field name="epoch" id="3" type="int64"/>
    <field name="isConfirmed" id="4" type="uint8" description="0 from a restore until the operator halts or resumes"/>
    <data name="content" id="2" type="bytes" description="RegistryDocument; empty at version 0"/>
  </sbe:message>

  <sbe:message name="Heartbeat" id="5" description="Replica to subscriber">
    <field name="epoch" id="1" type="int64" description="Of the replica's log; 0 if unknown"/>
    <field name="hasLostCommit" id="2" type="uint8" description="1 while the replica knows that the log of that epoch has lost a commit"/>
  </sbe:message>

  <sbe:message name="LineageReport" id="6" description="Subscriber to every replica: before RegistrySubscription, and whenever it has added a lineage">
    <data name="lineages" id="1" type="bytes" description="In the order in which their epochs began"/>
    <data name="sites" id="2" type="bytes" description="Absent before 0.5.0. The site of each epoch, or -1 for one that the sender has seen at the address of the receiver"/>
    <data name="fingerprints" id="3" type="bytes" description="Absent before 0.5.0. Of the lineages' last entries"/>
  </sbe:message>

  <sbe:message name="LineageUpdate" id="7" description="Leader to subscriber, every 50 ms while it commits">
    <field name="epoch" id="2" type="int64" description="As in RegistryUpdate"/>
    <field name="siteId" id="3" type="int64" description="Absent before 0.5.0"/>
    <field name="fingerprint" id="4" type="int64" description="Absent before 0.5.0. Of the lineage's last entry"/>
    <data name="lineage" id="1" type="bytes" description="Only the last span if the connection's previous update had the same leadership"/>
  </sbe:message>

  <sbe:message name="NodeAnnouncement" id="10" description="Node to every other replica: first, and in answer to each IdentityProbe">
    <field name="processId" id="1" type="int64" description="Random"/>
    <field name="probeNumber" id="2" type="int64" description="Of the probe that this answers, or 0"/>
    <field name="basePort" id="3" type="uint16"/>
    <field name="threadCount" id="4" type="uint16"/>
    <field name="oldestFormatLevel" id="8" type="uint16" description="The range at which the process can run"/>
    <field name="newestFormatLevel" id="9" type="uint16"/>
    <field name="historyId" id="11" type="int64" description="Absent in 0.4.0. A replica's committed log epoch, -1 for a restored log without a commit, and otherwise 0"/>
    <field name="epoch" id="20" type="int64" description="Absent before 0.5.0. Of the topology that the node follows, or 0"/>
    <data name="host" id="5" type="text"/>
    <data name="zone" id="6" type="text"/>
    <data name="publicHost" id="10" type="text"/>
    <data name="parents" id="7" type="text" description="Names, separated by spaces"/>
  </sbe:message>

  <sbe:message name="IdentityProbe" id="11" description="Replica to node, every 500 ms and when the verdict may have changed">
    <field name="probeNumber" id="1" type="int64"/>
    <field name="verdict" id="2" type="uint8" description="0 pending, 1 admitted, 2 refused"/>
    <field name="isLeader" id="3" type="uint8"/>
    <field name="isReconciled" id="5" type="uint8" description="Absent in 0.4.0. 1 from a leader whose TopologyUpdate has the replicas of its log"/>
    <field name="historyId" id="6" type="int64" description="Absent in 0.4.0. As in NodeAnnouncement"/>
    <data name="holderAddress" id="4" type="text" description="With a refusal, where the node's first process runs"/>
    <data name="replicaAddresses" id="7" type="text" description="Present with historyId. A line NAME HOST BASE_PORT for each replica that has announced itself to the sender"/>
  </sbe:message>

  <sbe:message name="TopologyUpdate" id="12" description="Replica to node">
    <field name="epoch" id="1" type="int64"/>
    <field name="formatLevel" id="3" type="uint16" description="That of the content, for a node that cannot decode it"/>
    <data name="content" id="2" type="bytes" description="A committed TopologyDocument"/>
  </sbe:message>

  <sbe:message name="RemovalNotice" id="13" description="Replica to a former member, as the only answer to its NodeAnnouncement">
    <field name="epoch" id="1" type="int64"/>
  </sbe:message>
</sbe:messageSchema>
