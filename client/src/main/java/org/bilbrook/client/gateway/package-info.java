/**
 * Submits orders and results, and receives their outcomes. {@link
 * org.bilbrook.client.gateway.GatewayClient} runs its own thread; {@link
 * org.bilbrook.client.gateway.EmbeddedGatewayClient} runs on the caller's.
 */
package org.bilbrook.client.gateway;
