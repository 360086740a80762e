/** The commands that measure and check a cluster. */
package org.bilbrook.tools.command;
