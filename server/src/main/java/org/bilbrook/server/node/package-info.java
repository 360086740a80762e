/** What a node process offers to the services that run in it. */
package org.bilbrook.server.node;
