/** The choice among a service's endpoints, which gateways and participants share. */
package org.bilbrook.client.selection;
