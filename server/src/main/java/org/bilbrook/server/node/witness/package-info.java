/** The evidence with which ingresses, relays and gateways reveal a rollback of every replica. */
package org.bilbrook.server.node.witness;
