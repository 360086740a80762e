<?xml version="1.0" encoding="UTF-8"?>
<types>
  <composite name="messageHeader" description="Precedes every message; schemaId and version identify the format">
    <type name="blockLength" primitiveType="uint16"/>
    <type name="templateId" primitiveType="uint16"/>
    <type name="schemaId" primitiveType="uint16"/>
    <type name="version" primitiveType="uint16"/>
  </composite>
  <composite name="groupSizeEncoding">
    <type name="blockLength" primitiveType="uint16"/>
    <type name="numInGroup" primitiveType="uint16"/>
  </composite>
  <composite name="bytes">
    <type name="length" primitiveType="uint32" maxValue="1073741824"/>
    <type name="varData" primitiveType="uint8" length="0"/>
  </composite>
  <composite name="text">
    <type name="length" primitiveType="uint16"/>
    <type name="varData" primitiveType="uint8" length="0" characterEncoding="UTF-8"/>
  </composite>
  <composite name="ServerProgress" description="What a client compares between the servers of its two connections">
    <type name="epoch" primitiveType="int64"/>
    <type name="term" primitiveType="int64" description="Of the latest leader that the server has heard from"/>
    <type name="positionNs" primitiveType="int64" description="The market time up to which the server has that leader's output"/>
    <type name="isDraining" primitiveType="uint8"/>
  </composite>
</types>
