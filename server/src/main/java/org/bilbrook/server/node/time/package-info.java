/** Market time: the clock that all service nodes share. */
package org.bilbrook.server.node.time;
