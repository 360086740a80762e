/**
 * The replicated state machine, and the leader's merge of the ingresses' fragments into batches.
 */
package org.bilbrook.server.replica;
