/** Clients that break the gateway protocol or its limits, against the benchmark's own cluster. */
package org.bilbrook.tools.misbehaviour;
