/** The service nodes: replicas, ingresses and relays. */
package org.bilbrook.server;
