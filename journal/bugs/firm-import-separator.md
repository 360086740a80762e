# `firm import` misread a separator, and its dry run passed too many gateways

Found by an independent model tester of the firms' interfaces.

**Cause.** The separator was the header's first comma, semicolon or tab, also within a heading. Only the cluster checked the
total of 4,096 gateways, and a dry run does not ask it.

**Fix.** The separator is the one beside the heading `name`, and the reader checks the total.

**Tests.** `FirmCsvReaderTest.takesSeparatorBesideName` and `ClusterFileTest.dryRunRefusesMoreGatewaysThanClusterHas`.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
