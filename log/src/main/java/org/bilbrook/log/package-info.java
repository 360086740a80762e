/** The interfaces and settings of the replicated log. {@code replica} assembles one. */
package org.bilbrook.log;
