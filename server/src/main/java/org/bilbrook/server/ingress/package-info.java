/**
 * The service's end of order entry. An {@link org.bilbrook.server.ingress.IngressWorker} logs
 * gateways on, learns their clocks, accepts or refuses their orders, closes slots, sends fragments
 * to the leader and forwards outcomes.
 */
package org.bilbrook.server.ingress;
