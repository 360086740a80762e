/** Scenarios, load generation, fault injection and the promise checker. */
package org.bilbrook.tools;
