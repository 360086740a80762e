/** SOFAJRaft on the segment store and the service's transport. */
package org.bilbrook.server.log.jraft;
