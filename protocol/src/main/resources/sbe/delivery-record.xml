<?xml version="1.0" encoding="UTF-8"?>
<!--
  Entries of a relay's delivery record, each stored after its 32-bit length.

  Stored messages of every version must decode: add only new messages, or trailing fields with
  sinceVersion, and raise the version. The id equals that of feed.xml, but the versions are independent.
-->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
    package="org.bilbrook.protocol.sbe.delivery" id="3" version="2" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>

  <sbe:message name="ReleaseEntry" id="30">
    <field name="batchNumber" id="1" type="int64"/>
    <field name="releaseTimeNs" id="2" type="int64"/>
    <group name="deliveries" id="3">
      <field name="firmId" id="4" type="int32"/>
      <field name="sendOffsetNs" id="5" type="int32" description="Send time minus release time, saturated"/>
      <field name="pathCompensationNs" id="6" type="int32"/>
      <field name="isLate" id="7" type="uint8"/>
    </group>
  </sbe:message>
  <sbe:message name="ProgressEntry" id="31" description="What a participant reported">
    <field name="timeNs" id="1" type="int64"/>
    <field name="nextBatchNumber" id="2" type="int64"/>
    <field name="maxLagNs" id="3" type="int64"/>
    <field name="firmId" id="4" type="int32"/>
  </sbe:message>
  <sbe:message name="ReplayEntry" id="32">
    <field name="timeNs" id="1" type="int64"/>
    <field name="firstBatchNumber" id="2" type="int64"/>
    <field name="batchCount" id="3" type="int64"/>
    <field name="firmId" id="4" type="int32"/>
  </sbe:message>
  <sbe:message name="FirmEntry" id="33" sinceVersion="2" description="Names the firmId of the later entries in this file. A restore can free an id for another firm">
    <field name="firmId" id="1" type="int32"/>
    <data name="firmName" id="2" type="text"/>
  </sbe:message>
  <sbe:message name="ChecksumEntry" id="34" sinceVersion="2" description="Ends each write">
    <field name="checksum" id="1" type="uint32" description="CRC-32C of the entries since the previous ChecksumEntry, with their lengths"/>
  </sbe:message>
</sbe:messageSchema>
