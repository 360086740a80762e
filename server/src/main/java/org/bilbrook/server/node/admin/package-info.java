/** The firm registry, certificates and the authenticated admin channel. */
package org.bilbrook.server.node.admin;
