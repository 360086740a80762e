/** Writes the files of a new cluster. */
package org.bilbrook.server.setup;
