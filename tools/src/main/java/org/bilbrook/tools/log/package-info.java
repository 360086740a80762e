/** Measures the replicated log by itself. */
package org.bilbrook.tools.log;
